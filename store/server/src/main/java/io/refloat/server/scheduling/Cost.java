package io.refloat.server.scheduling;

/**
 * What work is charged to its flow, in the time that it takes to examine one cell. It is counted
 * and not timed, since a thread that is kept from its processor has cost its caller nothing.
 */
public final class Cost {
  /** A change, a get or a page, before its cells and bytes. */
  public static final long ITEM = 32;

  /** A turn in a queue, with the waking of a thread. */
  static final long TURN = 64;

  /** A few milliseconds. A batch lets others go on after so much. */
  public static final long SLICE = 16 << 10;

  private static final int BYTES_PER_CELL = 64;

  private Cost() {}

  /** Of bytes that are written, or copied for a reply. */
  public static long ofBytes(long bytes) {
    return bytes / BYTES_PER_CELL;
  }
}
