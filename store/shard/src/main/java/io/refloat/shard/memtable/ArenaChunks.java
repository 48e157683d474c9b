package io.refloat.shard.memtable;

import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.edit.EditFormat;
import java.util.List;

/** Arrays of edits, in which one long is the address of a cell. */
interface ArenaChunks {
  static ArenaChunks of(List<byte[]> chunks) {
    byte[][] arrays = chunks.toArray(byte[][]::new);
    return number -> arrays[number];
  }

  static long address(int chunk, int position) {
    return ((long) chunk << Integer.SIZE) | position;
  }

  byte[] chunk(int number);

  default void readCell(long address, StoredCell view) {
    EditFormat.readCell(array(address), (int) address, view);
  }

  default void readRow(long address, StoredCell view) {
    EditFormat.readRow(array(address), (int) address, view);
  }

  default int compare(long address, StoredCell key, StoredCell scratch) {
    return EditFormat.compare(array(address), (int) address, key, scratch);
  }

  private byte[] array(long address) {
    return chunk((int) (address >>> Integer.SIZE));
  }
}
