package io.refloat.shard.memtable;

import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.edit.EditFormat;
import java.util.List;

/** Arrays of edits, in which one long is the address of a cell. */
final class ArenaChunks {
  private final byte[][] arrays;

  ArenaChunks(List<byte[]> arrays) {
    this.arrays = arrays.toArray(byte[][]::new);
  }

  static long address(int chunk, int position) {
    return ((long) chunk << Integer.SIZE) | position;
  }

  void readCell(long address, StoredCell view) {
    EditFormat.readCell(array(address), (int) address, view);
  }

  void readRow(long address, StoredCell view) {
    EditFormat.readRow(array(address), (int) address, view);
  }

  int compare(long address, StoredCell key, StoredCell scratch) {
    return EditFormat.compare(array(address), (int) address, key, scratch);
  }

  private byte[] array(long address) {
    return arrays[(int) (address >>> Integer.SIZE)];
  }
}
