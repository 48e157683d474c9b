package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.PinnedMemtables.Ageing;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import io.refloat.shard.read.ReadPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The edit as of which one page is read: the latest durable one, or for the rest of a cut row the
 * one that its first piece saw. The first piece's sources are {@linkplain PinnedMemtables kept} for
 * that, but may be lost. The rest is then read from the present ones. Memtables can leave later
 * edits out, and a reader that meets one anywhere else reports that the row has changed.
 *
 * <p>A row also loses cells without any edit, when they expire or its table is altered or dropped.
 * So the rest is read at the first piece's time too, and only under its schema and its steps of the
 * time.
 */
final class ScanInstant {
  private final long epoch;
  private final ReadPath contents;
  private final ReadPoint point;
  private final boolean isFirst;
  private final byte[] row;
  private final Selection selection;
  private final @Nullable Sequence firstPiece;
  private final long firstMicros;
  private final long firstSchema;
  private long counter;
  private boolean readsKept;
  private boolean altered;
  private @Nullable Expiry expiry;

  ScanInstant(Epoch epoch, ReadPath contents, ReadPoint point, ScanSpec scan) {
    RowPosition after = scan.after();
    this.epoch = epoch.value();
    this.contents = contents;
    this.point = point;
    isFirst = after == null;
    row = scan.range().start();
    firstPiece =
        after == null || after.epoch() == 0 ? null : new Sequence(after.epoch(), after.counter());
    selection = scan.selection();
    firstMicros = after == null ? 0 : after.micros();
    firstSchema = after == null ? 0 : after.schema();
  }

  /** Enters the sources to read from, and chooses the last counter that memtables show. */
  ReadPath.View choose() {
    boolean goesOn = firstPiece != null && firstPiece.epoch() == epoch;
    long last = goesOn ? requireNonNull(firstPiece).counter() : Long.MAX_VALUE;
    ReadPath.View view = goesOn ? contents.enterKept(last, firstMicros) : null;
    readsKept = view != null;
    if (view == null) {
      view = contents.enter(() -> Math.min(point.choose(), last));
    }
    counter = view.through();
    return view;
  }

  /**
   * Keeps the view of a first piece, until the last has been read. A reader of separate pieces may
   * take any that cuts a column as the first of that column.
   */
  void keepForTheRest(ReadPath.View view, ResultPage page) {
    if (page.cut() != null && (isFirst || (firstPiece == null && page.cut().isWithinColumn()))) {
      contents.keep(
          view, page.cut().micros(), new Ageing(expiry().now().steps(), expiry().ahead()));
    } else if (readsKept && page.cut() == null) {
      contents.finishKept(counter, firstMicros);
    }
  }

  boolean followsFirstPiece() {
    return firstPiece != null;
  }

  Sequence chosen() {
    return new Sequence(epoch, counter);
  }

  /** Made once the read has chosen its edits, so that none was written under a later schema. */
  ReadPlan plan(HorizonKeeper horizons) {
    Ageing kept = readsKept ? contents.keptAgeing(counter, firstMicros) : null;
    Expiry used =
        firstPiece == null ? point.expiry() : horizons.expiryAsOf(firstPiece, firstMicros, kept);
    expiry = used;
    var plan = new ReadPlan(selection, used);
    altered = firstPiece != null && plan.fingerprint() != firstSchema;
    return plan.trustingCounts(readsKept);
  }

  /** That of the last plan. */
  Expiry expiry() {
    return requireNonNull(expiry);
  }

  /** Whether the page, now that it has been read, may lack cells that the first piece could see. */
  boolean isSpoiled(List<SortedFile> files, long agreedMicros) {
    return altered
        || (!readsKept
            && (wasReopened()
                || mayHaveDroppedExpiredCells(agreedMicros)
                || mayHaveMissedADelete(files)));
  }

  /** While a shard is closed, its rows can be deleted or put back with no edit to show for it. */
  private boolean wasReopened() {
    return firstPiece != null && firstPiece.epoch() != epoch;
  }

  /** Rewrites go by the agreed time. */
  private boolean mayHaveDroppedExpiredCells(long agreedMicros) {
    return expiry().schema().limitsAge() && firstPiece != null && agreedMicros > firstMicros;
  }

  /**
   * Whether a delete since the first piece may have left no trace. Only a compaction from the start
   * drops tombstones, and that would have taken in every file of cells that is older than the
   * piece.
   */
  private boolean mayHaveMissedADelete(List<SortedFile> files) {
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
