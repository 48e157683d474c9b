package io.refloat.shard.cells;

import java.util.List;

/** What a stored cell is. They sort in this order, so a tombstone precedes all that it may hide. */
public enum CellType {
  DELETE_ROW,
  DELETE_FAMILY,
  DELETE_COLUMN,
  PUT;

  /** A kind is stored in these bits of a tag, and its format may use the others. */
  private static final int BITS = 3;

  private static final List<CellType> BY_CODE = List.of(values());

  public static CellType inTag(int tag) {
    return BY_CODE.get(tag & BITS);
  }

  public int code() {
    return switch (this) {
      case DELETE_ROW -> 0;
      case DELETE_FAMILY -> 1;
      case DELETE_COLUMN -> 2;
      case PUT -> 3;
    };
  }
}
