package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ScanSpec;
import org.jspecify.annotations.Nullable;

/**
 * Where a read begins, and so which files it needs.
 *
 * @param scanned null for a read of one row
 */
record ReadStart(StoredCell key, @Nullable KeyRange scanned) {
  static ReadStart ofRow(byte[] row) {
    return new ReadStart(StoredCell.beforeRow(row), null);
  }

  static ReadStart ofScan(ScanSpec scan) {
    KeyRange range = scan.range();
    return new ReadStart(
        scan.reversed() ? StoredCell.atEndOf(range) : StoredCell.beforeRow(range.start()), range);
  }

  /** May have to read the file's filter. */
  boolean mayNeed(SortedFile file, ReadScope scope) {
    return scanned == null ? file.mayHave(key, scope) : file.ref().range().overlaps(scanned);
  }

  /** Touches no storage. */
  boolean wouldWaitFor(SortedFile file) {
    return scanned == null
        ? file.wouldWaitForRow(key)
        : file.ref().range().overlaps(scanned) && file.wouldWaitAt(key);
  }

  CellCursor cursorOf(SortedFile file, ReadScope scope) {
    return scanned == null ? file.cursorOfRow(key, scope) : file.cursor(scope);
  }

  void prefetch(SortedFile file, ReadScope scope) {
    if (mayNeed(file, scope)) {
      cursorOf(file, scope).seek(key);
    }
  }
}
