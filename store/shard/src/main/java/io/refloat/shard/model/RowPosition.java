package io.refloat.shard.model;

import java.util.List;

/**
 * Where a row was cut: after a column, which is named by its family's id because the family may be
 * dropped, and its name used again, before the next piece is read.
 *
 * @param epoch with {@code counter}, the last edit that the row's first piece could see. The rest
 *     is read as of that edit, or not at all. With 0, the rest is read as it is now.
 * @param micros the time by which the first piece left out expired cells
 * @param schema the {@linkplain Schema#fingerprint fingerprint} of the first piece's schema
 * @param timestamp from which up the versions have been passed, if the column has more; or {@link
 *     #WHOLE_COLUMN}
 * @param countedCells how many of the cells so far count towards a limit on cells
 * @param versions what has been passed of a column that has more
 */
public record RowPosition(
    int family,
    byte[] qualifier,
    long epoch,
    long counter,
    long micros,
    long schema,
    long timestamp,
    int countedCells,
    Versions versions) {
  /**
   * With these counts, a read of the same sources need not pass a column's newer versions again.
   *
   * @param kept for each period of the family's limits, how many count towards its limit; empty if
   *     that is not known
   * @param selected how many count towards the selection's limit
   * @param noneReturned whether all were left out, so that the column does not yet count as one
   */
  public record Versions(List<Integer> kept, int selected, boolean noneReturned) {
    public static final Versions UNCOUNTED = new Versions(List.of(), 0, false);
  }

  public static final long WHOLE_COLUMN = -1;

  /** After all of a column. */
  public RowPosition(
      int family, byte[] qualifier, long epoch, long counter, long micros, long schema) {
    this(family, qualifier, epoch, counter, micros, schema, WHOLE_COLUMN, 0, Versions.UNCOUNTED);
  }

  public boolean isWithinColumn() {
    return timestamp != WHOLE_COLUMN;
  }
}
