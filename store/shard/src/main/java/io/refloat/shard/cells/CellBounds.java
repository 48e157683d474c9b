package io.refloat.shard.cells;

/**
 * What is known of some cells without reading them.
 *
 * @param families has the {@link #bitOf bit} of every family on which they have any bearing
 * @param highestTimestamp of the puts. A tombstone may hide a put of any time, so it counts as the
 *     highest there is
 */
public record CellBounds(long families, long highestTimestamp) {
  public static final CellBounds NONE = new CellBounds(0, 0);
  public static final CellBounds UNKNOWN = new CellBounds(-1, Long.MAX_VALUE);

  /** Families share bits. A row's tombstone has them all. */
  public static long bitOf(int family) {
    return family == StoredCell.NO_FAMILY ? -1 : 1L << (family % Long.SIZE);
  }

  public static long timestampOf(StoredCell cell) {
    return cell.kind() == CellType.PUT ? cell.timestamp() : Long.MAX_VALUE;
  }

  public CellBounds plus(StoredCell cell) {
    return plus(bitOf(cell.family()), timestampOf(cell));
  }

  public CellBounds plus(CellBounds other) {
    return plus(other.families, other.highestTimestamp);
  }

  private CellBounds plus(long more, long timestamp) {
    return (more & ~families) == 0 && timestamp <= highestTimestamp
        ? this
        : new CellBounds(families | more, Math.max(highestTimestamp, timestamp));
  }
}
