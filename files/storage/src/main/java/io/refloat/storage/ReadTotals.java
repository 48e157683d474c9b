package io.refloat.storage;

/**
 * The reads that one client has had answered by the nodes that hold the data.
 *
 * @param nanos from asking to the answer, summed over reads that may have overlapped
 */
public record ReadTotals(long reads, long bytes, long nanos) {
  public static final ReadTotals NONE = new ReadTotals(0, 0, 0);

  public ReadTotals plus(ReadTotals other) {
    return new ReadTotals(reads + other.reads, bytes + other.bytes, nanos + other.nanos);
  }

  public ReadTotals since(ReadTotals earlier) {
    return new ReadTotals(reads - earlier.reads, bytes - earlier.bytes, nanos - earlier.nanos);
  }
}
