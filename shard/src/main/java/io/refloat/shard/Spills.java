package io.refloat.shard;

import io.refloat.environment.Environment;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.compaction.Reach;
import io.refloat.shard.file.Checkpoint;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memory.ReplayedTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Replayed edits that do not fit in memory, on their way into sorted files. Writing takes several
 * times as long as replaying, so each file has a thread of its own.
 */
final class Spills {
  /** A spilled file is only ever reported beside a flushed one, which has the checkpoint. */
  private static final Checkpoint NO_CHECKPOINT = new History(0).checkpoint(Sequence.FIRST);

  private record Spill(long heapBytes, CompletableFuture<SortedFile> file) {}

  private final Environment environment;
  private final FileMaker files;
  private final BooleanSupplier cancelled;
  private final Queue<Spill> underWay = new ArrayDeque<>();
  private final List<SortedFile> written = new ArrayList<>();

  Spills(Environment environment, FileMaker files, BooleanSupplier cancelled) {
    this.environment = environment;
    this.files = files;
    this.cancelled = cancelled;
  }

  void begin(ReplayedTable.Builder edits, Reach reach) {
    CompletableFuture<SortedFile> file =
        CompletableFuture.supplyAsync(
            () -> write(edits, reach), work -> environment.startDedicated("spill", work));
    underWay.add(new Spill(edits.heapBytes(), file));
  }

  private SortedFile write(ReplayedTable.Builder edits, Reach reach) {
    var cursors = List.of(edits.build().cursor(Long.MAX_VALUE));
    return files.write(cursors, reach, NO_CHECKPOINT, cancelled);
  }

  boolean haveBegun() {
    return !underWay.isEmpty() || !written.isEmpty();
  }

  /** Waits until those under way hold at most this much, and throws if one has failed. */
  void awaitHolding(long bytes) {
    while (!underWay.isEmpty() && underWay.stream().mapToLong(Spill::heapBytes).sum() > bytes) {
      written.add(Fetches.resultOf(underWay.remove().file()));
    }
  }

  /** All the files, in the order of their edits. */
  List<SortedFile> finish() {
    awaitHolding(0);
    return List.copyOf(written);
  }
}
