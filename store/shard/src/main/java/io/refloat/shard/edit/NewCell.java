package io.refloat.shard.edit;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.StoredCell;
import java.util.Arrays;

/** A put or a tombstone of an edit that is being drafted, ordered as stored cells of a row are. */
record NewCell(
    CellType kind,
    int family,
    byte[] qualifier,
    long timestamp,
    boolean picked,
    int limitsVersion,
    byte[] value)
    implements Comparable<NewCell> {
  private static final byte[] NOTHING = {};

  static final NewCell DELETE_ROW =
      new NewCell(CellType.DELETE_ROW, StoredCell.NO_FAMILY, NOTHING, 0, false, 0, NOTHING);

  static NewCell deleteFamily(int family) {
    return new NewCell(CellType.DELETE_FAMILY, family, NOTHING, 0, false, 0, NOTHING);
  }

  static NewCell deleteColumn(int family, byte[] qualifier) {
    return new NewCell(CellType.DELETE_COLUMN, family, qualifier, 0, false, 0, NOTHING);
  }

  @Override
  public int compareTo(NewCell other) {
    int order = Integer.compare(family, other.family);
    order = order != 0 ? order : Arrays.compareUnsigned(qualifier, other.qualifier);
    order = order != 0 ? order : kind.compareTo(other.kind);
    return order != 0 ? order : Long.compare(other.timestamp, timestamp);
  }

  NewCell withValue(byte[] other) {
    return new NewCell(kind, family, qualifier, timestamp, picked, limitsVersion, other);
  }

  /** A key for this column's version with a timestamp. */
  NewCell at(long other) {
    return new NewCell(CellType.PUT, family, qualifier, other, false, 0, NOTHING);
  }

  /** Whether {@code other} lies in this tombstone's scope. */
  boolean covers(NewCell other) {
    return switch (kind) {
      case DELETE_ROW -> true;
      case DELETE_FAMILY -> family == other.family;
      case DELETE_COLUMN, PUT ->
          family == other.family && Arrays.equals(qualifier, other.qualifier);
    };
  }
}
