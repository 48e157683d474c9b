package io.refloat.shard;

import io.refloat.environment.Environment;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.compaction.CompactionScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.file.WriteHistorySnapshot;
import io.refloat.shard.memtable.Memtable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Replayed edits that do not fit in memory, on their way into sorted files. Writing takes several
 * times as long as replaying, so each file has a thread of its own.
 */
final class Spills {
  /** A spilled file is only ever reported beside a flushed one, which has the checkpoint. */
  static final WriteHistorySnapshot NO_CHECKPOINT = new WriteHistory(0).checkpoint(Sequence.FIRST);

  private static final int MOST_AT_ONCE = 4;

  private record Spill(long heapBytes, CompletableFuture<SortedFile> file) {}

  private final Environment environment;
  private final Supplier<FileMaker> files;
  private final BooleanSupplier cancelled;
  private final Queue<Spill> underWay = new ArrayDeque<>();
  private final List<SortedFile> written = new ArrayList<>();
  private long heldBytes;

  Spills(Environment environment, Supplier<FileMaker> files, BooleanSupplier cancelled) {
    this.environment = environment;
    this.files = files;
    this.cancelled = cancelled;
  }

  /** {@code table} is called on the file's thread, and takes at most {@code heapBytes}. */
  void begin(Supplier<Memtable> table, long heapBytes) {
    if (underWay.size() == MOST_AT_ONCE) {
      awaitOldest();
    }
    FileMaker maker = files.get();
    CompletableFuture<SortedFile> file =
        CompletableFuture.supplyAsync(
            () -> write(table.get(), maker), work -> environment.startDedicated("spill", work));
    underWay.add(new Spill(heapBytes, file));
    heldBytes += heapBytes;
  }

  private SortedFile write(Memtable table, FileMaker maker) {
    return maker.write(
        _ -> List.of(table.cursor(Long.MAX_VALUE)),
        CompactionScope.SCATTERED,
        NO_CHECKPOINT,
        cancelled);
  }

  boolean haveBegun() {
    return !underWay.isEmpty() || !written.isEmpty();
  }

  /** Waits until those under way hold at most this much, and throws if one has failed. */
  void awaitHolding(long bytes) {
    while (!underWay.isEmpty() && heldBytes > bytes) {
      awaitOldest();
    }
  }

  private void awaitOldest() {
    Spill oldest = underWay.remove();
    written.add(Prefetcher.resultOf(oldest.file()));
    heldBytes -= oldest.heapBytes();
  }

  /** All the files, in the order of their edits. */
  List<SortedFile> finish() {
    awaitHolding(0);
    return List.copyOf(written);
  }
}
