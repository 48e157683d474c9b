package io.refloat.hbase.mapping;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.client.Row;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Cells and their parts. What goes to Refloat is not copied, as HBase's client copies nothing. */
public final class KeyValues {
  private KeyValues() {}

  /** To HBase, null is the empty qualifier or value. */
  public static ByteString wrap(byte @Nullable [] bytes) {
    return bytes == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(bytes);
  }

  public static String familyOf(Cell cell) {
    return Bytes.toString(cell.getFamilyArray(), cell.getFamilyOffset(), cell.getFamilyLength());
  }

  public static ByteString qualifierOf(Cell cell) {
    return UnsafeByteOperations.unsafeWrap(
        cell.getQualifierArray(), cell.getQualifierOffset(), cell.getQualifierLength());
  }

  public static ByteString valueOf(Cell cell) {
    return UnsafeByteOperations.unsafeWrap(
        cell.getValueArray(), cell.getValueOffset(), cell.getValueLength());
  }

  /**
   * The cells of a row that was read in milliseconds. HBase sorts a row's families by their names,
   * and Refloat by their creation.
   */
  public static List<Cell> of(Row row) {
    var cells = new ArrayList<Cell>(row.cells().size());
    String family = "";
    byte[] familyBytes = {};
    boolean isSorted = true;
    for (io.refloat.client.Cell cell : row.cells()) {
      if (!family.equals(cell.family())) {
        isSorted &= family.compareTo(cell.family()) < 0;
        family = cell.family();
        familyBytes = Bytes.toBytes(family);
      }
      cells.add(of(row.key(), familyBytes, cell.qualifier(), cell.timestamp(), cell.value()));
    }
    if (!isSorted) {
      cells.sort(CellComparator.getInstance());
    }
    return cells;
  }

  /** It is a KeyValue, since programs cast to that. Each part is copied once, into its layout. */
  public static Cell of(
      ByteString row, byte[] family, ByteString qualifier, long millis, ByteString value) {
    int keyLength =
        (int) KeyValue.getKeyDataStructureSize(row.size(), family.length, qualifier.size());
    var bytes = new byte[KeyValue.KEYVALUE_INFRASTRUCTURE_SIZE + keyLength + value.size()];
    int at = Bytes.putInt(bytes, 0, keyLength);
    at = Bytes.putInt(bytes, at, value.size());
    at = Bytes.putShort(bytes, at, (short) row.size());
    at = put(bytes, at, row);
    at = Bytes.putByte(bytes, at, (byte) family.length);
    at = Bytes.putBytes(bytes, at, family, 0, family.length);
    at = put(bytes, at, qualifier);
    at = Bytes.putLong(bytes, at, millis);
    at = Bytes.putByte(bytes, at, KeyValue.Type.Put.getCode());
    return new KeyValue(bytes, 0, put(bytes, at, value));
  }

  private static int put(byte[] bytes, int at, ByteString part) {
    part.copyTo(bytes, at);
    return at + part.size();
  }
}
