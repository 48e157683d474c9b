package io.refloat.shard;

import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.compaction.CompactionFilter;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.file.SortedFileWriter;
import io.refloat.shard.memtable.ReplayedMemtable;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.run.WalBackedFiles;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Replayed edits that do not fit in memory while storage is full. They are read from the log. */
final class WalBackedEdits {
  /** A file is built of this much log, in several times as much memory. */
  static final long PIECE_BYTES = 2 << 20;

  /** A merge holds all of each file that it reads, so it reads no more than these at once. */
  static final int MOST_MERGED = 4;

  private final WalBackedFiles rebuilt;
  private final Epoch epoch;
  private final KeyRange range;
  private final Supplier<CompactionFilter> filters;
  private final List<SortedFile> files = new ArrayList<>();

  /** All of the {@code filters} must keep the same cells. */
  WalBackedEdits(WalBackedFiles rebuilt, OpenSpec opening, Supplier<CompactionFilter> filters) {
    this.rebuilt = rebuilt;
    this.epoch = opening.epoch();
    this.range = opening.range();
    this.filters = filters;
  }

  /**
   * Makes a file of some of the edits in a piece of log.
   *
   * @param table has those that are {@code needed}, by their places in the piece
   */
  SortedFile leave(ReplayedMemtable table, BitSet needed, Supplier<ByteBuffer> pieceAgain) {
    SortedFile file =
        rebuilt.make(
            new StoragePath("left/" + epoch.value() + "/" + files.size()),
            files::size,
            range,
            Spills.NO_CHECKPOINT,
            writer -> write(table, writer),
            writer -> write(tableOf(pieceAgain.get(), needed), writer));
    files.add(file);
    return file;
  }

  List<SortedFile> files() {
    return List.copyOf(files);
  }

  private static ReplayedMemtable tableOf(ByteBuffer piece, BitSet needed) {
    var table = new ReplayedMemtable.Builder();
    var edit = new EditScanner(piece);
    for (int place = 0; edit.next(); place++) {
      if (needed.get(place)) {
        var _ = table.add(edit);
      }
    }
    return table.build();
  }

  private void write(ReplayedMemtable table, SortedFileWriter writer) {
    CompactionFilter filter = filters.get();
    var cells =
        new MergedCursor(
            List.of(table.cursor(Long.MAX_VALUE)), StoredCell.beforeRow(range.start()));
    for (StoredCell cell = cells.current(); cell != null; cells.next(), cell = cells.current()) {
      if (filter.keeps(cell)) {
        writer.add(cell);
      }
    }
  }
}
