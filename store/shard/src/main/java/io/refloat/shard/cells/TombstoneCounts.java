package io.refloat.shard.cells;

/** How many tombstones there are of each kind. */
public record TombstoneCounts(long ofRows, long ofFamilies, long ofColumns) {
  public static final TombstoneCounts NONE = new TombstoneCounts(0, 0, 0);

  public TombstoneCounts plus(CellType cell) {
    return switch (cell) {
      case DELETE_ROW -> new TombstoneCounts(ofRows + 1, ofFamilies, ofColumns);
      case DELETE_FAMILY -> new TombstoneCounts(ofRows, ofFamilies + 1, ofColumns);
      case DELETE_COLUMN -> new TombstoneCounts(ofRows, ofFamilies, ofColumns + 1);
      case PUT -> this;
    };
  }

  public long total() {
    return ofRows + ofFamilies + ofColumns;
  }
}
