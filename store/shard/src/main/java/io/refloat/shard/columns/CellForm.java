package io.refloat.shard.columns;

import io.refloat.shard.cells.StoredCell;

/**
 * One number for what is seldom different from one cell to the next: its tag as in every format,
 * how its value is kept as a number, and its limits version.
 */
final class CellForm {
  /**
   * The value's number gives its place among the long values. Lower forms are a number's length in
   * bytes.
   */
  static final int LONG_VALUE = Long.BYTES + 1;

  /** The value is a {@link NumberText} with no decimals. Each higher form has one more. */
  static final int TEXT = LONG_VALUE + 1;

  private static final int BYTE = 0xff;

  private CellForm() {}

  static long of(StoredCell cell, int ofValue) {
    return cell.kind().code()
        | (cell.isPicked() ? StoredCell.PICKED : 0)
        | ofValue << Byte.SIZE
        | (long) cell.limitsVersion() << Short.SIZE;
  }

  static int tag(long form) {
    return (int) form & BYTE;
  }

  static int ofValue(long form) {
    return ((int) form >>> Byte.SIZE) & BYTE;
  }

  static int limitsVersion(long form) {
    return (int) (form >>> Short.SIZE);
  }
}
