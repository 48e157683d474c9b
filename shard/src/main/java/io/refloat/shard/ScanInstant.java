package io.refloat.shard;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.Scan;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The edit as of which one page is read: the latest durable one, or for the rest of a cut row the
 * one that its first piece saw. Nothing is pinned between pieces. Memtables can leave later edits
 * out, and a reader that meets one anywhere else reports that the row has changed.
 */
final class ScanInstant {
  private final long epoch;
  private final LongSupplier durableThrough;
  private final byte[] row;
  private final @Nullable Sequence firstPiece;
  private long counter;

  ScanInstant(Epoch epoch, LongSupplier durableThrough, Scan scan) {
    RowPosition after = scan.after();
    this.epoch = epoch.value();
    this.durableThrough = durableThrough;
    row = scan.range().start();
    firstPiece =
        after == null || after.epoch() == 0 ? null : new Sequence(after.epoch(), after.counter());
  }

  /** Chooses the last counter that memtables show, once the read holds its sources. */
  long choose() {
    counter = durableThrough.getAsLong();
    if (firstPiece != null && firstPiece.epoch() == epoch) {
      counter = Math.min(counter, firstPiece.counter());
    }
    return counter;
  }

  Sequence chosen() {
    return new Sequence(epoch, counter);
  }

  /**
   * Whether a delete since the first piece may have left no trace. Only a compaction from the start
   * drops tombstones, and that would have taken in every file of cells that is older than the
   * piece.
   */
  boolean mayHaveMissedADelete(List<SortedFile> files) {
    if (firstPiece == null) {
      return false;
    }
    boolean anyLater = false;
    for (SortedFile file : files) {
      if (file.ref().range().contains(row)) {
        boolean later = firstPiece.isBefore(file.checkpointAsOf());
        if (!later && file.hasCells() && !firstPiece.isBefore(file.newest())) {
          return false;
        }
        anyLater |= later;
      }
    }
    return anyLater;
  }
}
