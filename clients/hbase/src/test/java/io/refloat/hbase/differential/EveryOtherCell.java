package io.refloat.hbase.differential;

import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.filter.FilterBase;

/**
 * An application's own filter. It counts what it is shown throughout a scan, so its answer changes
 * if one call is left out, added or moved.
 */
public final class EveryOtherCell extends FilterBase {
  private final byte stride;
  private int shown;

  EveryOtherCell(int stride) {
    this.stride = (byte) stride;
  }

  public static EveryOtherCell parseFrom(byte[] bytes) {
    return new EveryOtherCell(bytes[0]);
  }

  @Override
  public byte[] toByteArray() {
    return new byte[] {stride};
  }

  @Override
  public ReturnCode filterCell(Cell cell) {
    if (++shown % stride == 0) {
      return shown % 4 == 0 ? ReturnCode.NEXT_COL : ReturnCode.SKIP;
    }
    return shown % 11 == 0 ? ReturnCode.INCLUDE_AND_SEEK_NEXT_ROW : ReturnCode.INCLUDE;
  }

  @Override
  public String toString() {
    return "EveryOtherCell " + stride;
  }
}
