package io.refloat.drill.load;

/**
 * What is done to a row, which the last three bits of its key tell. Keeping the kinds apart is what
 * lets each be checked exactly and fast.
 */
enum RowKind {
  /** Put once, so that its loss cannot hide behind a later write. */
  FRESH(0),
  OVERWRITTEN(1),
  /** Overwritten by changes of several cells in two families, some of which delete. */
  WIDE(2),
  COUNTER(3),
  /** Written only by check-and-put. */
  SWAPPED(4),
  /** Put, deleted and swapped, by only a few requests at a time. */
  MIXED(5),
  BULK(6),
  /** Put once, with a cell that expires within seconds. */
  EXPIRING(7);

  static final int BITS = 3;
  private static final long MASK = (1 << BITS) - 1;

  private final int tag;

  RowKind(int tag) {
    this.tag = tag;
  }

  /** The row of this kind that differs from {@code place} only in its last bits. */
  long rowAt(long place) {
    return (place & ~MASK) | tag;
  }

  boolean includes(long row) {
    return (row & MASK) == tag;
  }
}
