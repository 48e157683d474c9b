package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellDemand;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.BlockBatch;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Where a read begins, and so which files it needs.
 *
 * @param scanned null for a read of one row
 * @param demand takes in at least all that the read will need
 * @param rowHash for the filters, in a read of one row
 */
record ReadStart(StoredCell key, @Nullable KeyRange scanned, CellDemand demand, long rowHash) {
  static ReadStart ofRow(byte[] row) {
    StoredCell key = StoredCell.beforeRow(row);
    return new ReadStart(key, null, CellDemand.ALL, SortedFile.hashOfRow(key));
  }

  static ReadStart ofScan(ScanSpec scan, Schema schema) {
    KeyRange range = scan.range();
    Selection selection = scan.selection();
    long from = selection.tests().isEmpty() ? selection.timesIn(schema).first() : 0;
    return new ReadStart(
        scan.reversed() ? StoredCell.atEndOf(range) : StoredCell.beforeRow(range.start()),
        range,
        new CellDemand(CellDemand.ALL.families(), from),
        0);
  }

  /** May have to read the file's filter. */
  boolean mayNeed(SortedFile file, ReadScope scope) {
    return scanned == null ? file.mayHave(key, rowHash, scope) : isScanned(file, scanned);
  }

  /** Touches no storage. */
  boolean wouldWaitFor(SortedFile file) {
    return scanned == null
        ? file.wouldWaitForRow(key)
        : isScanned(file, scanned) && file.wouldWaitAt(key);
  }

  CellCursor cursorOf(SortedFile file, ReadScope scope) {
    return scanned == null ? file.cursorOfRow(key, scope) : file.cursor(scope);
  }

  /** For a file that it would wait for. False if that needs a {@link #prefetch} instead. */
  boolean addTo(BlockBatch batch, SortedFile file) {
    return file.addTo(batch, key, demand);
  }

  /** For a file that it would not wait for. A scan may still want its next block. */
  void offerTo(BlockBatch batch, SortedFile file) {
    if (scanned != null && isScanned(file, scanned)) {
      var _ = addTo(batch, file);
    }
  }

  void prefetch(SortedFile file, ReadScope scope) {
    if (mayNeed(file, scope)) {
      CellCursor cursor = cursorOf(file, scope);
      cursor.narrowTo(demand);
      cursor.seek(key);
    }
  }

  private boolean isScanned(SortedFile file, KeyRange range) {
    return file.ref().range().overlaps(range) && demand.mayNeed(file.bounds());
  }
}
