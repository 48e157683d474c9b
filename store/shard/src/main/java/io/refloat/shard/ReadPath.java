package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Environment;
import io.refloat.shard.PinnedMemtables.Ageing;
import io.refloat.shard.PinnedMemtables.FirstPiece;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.compaction.WastedReads;
import io.refloat.shard.file.BlockBatch;
import io.refloat.shard.file.FileSample;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.read.ReadPlan;
import io.refloat.shard.read.Reads;
import io.refloat.shard.run.RunSeeks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A shard's current {@link ReadView}, and reading them. Reads from memory take no lock. */
final class ReadPath {
  /** Sources that a read has entered, and the last edit that it sees in their memory tables. */
  record View(ReadView sources, long through) {}

  private record Stored(List<SortedFile> files, ReaderCount readers) {}

  private final Environment environment;
  private final PinnedMemtables heldTables;
  private final BooleanSupplier abandoned;
  private final WastedReads waste = new WastedReads();
  private final RunSeeks runSeeks = new RunSeeks();
  private final AtomicReference<ReadView> sources;

  ReadPath(ShardContext context, ReadView initial, BooleanSupplier abandoned) {
    this.environment = context.environment();
    this.heldTables = context.heldTables();
    this.abandoned = abandoned;
    sources = new AtomicReference<>(initial);
  }

  /** Whether its server has stopped counting it. */
  boolean isAbandoned() {
    return abandoned.getAsBoolean();
  }

  WastedReads waste() {
    return waste;
  }

  RunSeeks runSeeks() {
    return runSeeks;
  }

  ReadView current() {
    return requireNonNull(sources.get());
  }

  /** Swaps the sources for others with the same meaning, and returns the old ones. */
  ReadView replace(UnaryOperator<ReadView> change) {
    return requireNonNull(sources.getAndUpdate(change));
  }

  /**
   * Enters the sources with the edits up to a counter. That is asked for only after they are held:
   * with an earlier one, the read might need versions that a flush has since left out. And the live
   * table must be the same afterwards, or the counter may cover edits that are in the next.
   */
  View enter(LongSupplier through) {
    while (true) {
      ReadView held = hold();
      long counter = through.getAsLong();
      if (held.live().equals(current().live())) {
        return new View(held, counter);
      }
      held.readers().leave();
    }
  }

  /** Keeps a view, as far as there is room, for the further pieces of a row that it has cut. */
  void keep(View view, long micros, Ageing ageing) {
    heldTables.keep(new FirstPiece(this, view.through(), micros), view.sources(), ageing);
  }

  /** Null if it has been let go. */
  @Nullable View enterKept(long counter, long micros) {
    ReadView kept = heldTables.keptAt(new FirstPiece(this, counter, micros));
    return kept != null && kept.readers().enter() ? new View(kept, counter) : null;
  }

  /** Null if it has been let go. */
  @Nullable Ageing keptAgeing(long counter, long micros) {
    return heldTables.ageingAt(new FirstPiece(this, counter, micros));
  }

  void finishKept(long counter, long micros) {
    heldTables.finished(new FirstPiece(this, counter, micros));
  }

  boolean keepsReplacedFiles() {
    return heldTables.keepsReplacedFilesOf(this);
  }

  /** For one who is about to wait for the readers of those files. */
  void letGoOfReplacedFiles() {
    heldTables.letGoOfReplacedFilesOf(this);
  }

  /** Has the server count the memory tables of {@code held}, even once they are replaced. */
  PinnedMemtables.Hold count(ReadView held) {
    return heldTables.hold(this, held);
  }

  /**
   * Runs a read. While it waits for storage, the memory tables that it holds are counted. It holds
   * none while it waits for memory, which another client can keep it doing for a minute, and so it
   * may be run more than once.
   */
  <T> T read(
      Supplier<View> enter,
      ReadStart start,
      ReadScope scope,
      BiFunction<View, Supplier<List<CellCursor>>, T> read) {
    if (scope.mayWait()) {
      fetchSideBySide(start, scope);
    }
    if (current().unflushed().runs().size() > 1) {
      runSeeks.noteRead(start.scanned() != null);
    }
    Predicate<SortedFile> needed = file -> start.mayNeed(file, scope);
    return scope.beginAgainForMemory(
        () -> {
          View view = enter.get();
          ReadView held = view.sources();
          try (var _ = scope.mayWait() ? count(held) : null) {
            return read.apply(
                view,
                () -> held.cursors(view.through(), needed, file -> start.cursorOf(file, scope)));
          } finally {
            waste.add(scope.takeDeadCells());
            held.readers().leave();
          }
        });
  }

  /**
   * A merge seeks in one file after another, and on a cold shard would add up their round trips.
   */
  private void fetchSideBySide(ReadStart start, ReadScope scope) {
    Stored held = holdOnly(ReadView::stored);
    try {
      List<SortedFile> cold =
          held.files().size() < 2
              ? List.of()
              : held.files().stream().filter(start::wouldWaitFor).toList();
      if (cold.size() >= 2) {
        scope.rehearse(() -> fetch(cold, held.files(), start, scope));
      }
    } finally {
      held.readers().leave();
    }
  }

  /** Only the files that take more than one read get threads. */
  private void fetch(
      List<SortedFile> cold, List<SortedFile> all, ReadStart start, ReadScope scope) {
    if (start.scanned() != null) {
      // First, since the blocks that a scan takes of one file depend on the others' indexes.
      List<SortedFile> unindexed =
          cold.stream().filter(it -> it.lacksIndexAt(start.key())).toList();
      Prefetcher.forEach(environment, unindexed, it -> it.fetchIndexAt(start.key(), scope));
    }
    var batch = new BlockBatch(start.scanned());
    var fetches = new ArrayList<Runnable>();
    fetches.add(() -> batch.fetch(scope, read -> environment.start("shard fetch", read)));
    for (SortedFile file : cold) {
      if (!start.addTo(batch, file)) {
        fetches.add(() -> start.prefetch(file, scope));
      }
    }
    for (SortedFile file : all) {
      if (!cold.contains(file)) {
        start.offerTo(batch, file);
      }
    }
    if (fetches.size() == 1) {
      fetches.getFirst().run();
    } else {
      Prefetcher.forEach(environment, fetches, Runnable::run);
    }
  }

  List<FileSample> sample(Function<List<SortedFile>, List<FileSample>> sample) {
    Stored held = holdOnly(ReadView::files);
    try {
      return sample.apply(held.files());
    } finally {
      held.readers().leave();
    }
  }

  /** For work that needs no memory table, and so must keep none alive while it waits. */
  private Stored holdOnly(Function<ReadView, List<SortedFile>> files) {
    ReadView held = hold();
    return new Stored(files.apply(held), held.readers());
  }

  private ReadView hold() {
    ReadView held = current();
    while (!held.readers().enter()) {
      held = current();
    }
    return held;
  }

  /**
   * The newest version of each of the {@code columns} of a plan, if the live table alone shows
   * which they are, and otherwise null. Its edits are the latest, so no tombstone elsewhere hides
   * them.
   */
  @Nullable List<ResultCell> newestInLiveTable(
      long through, byte[] row, ReadPlan plan, int columns, ReadScope scope) {
    ReadView view = current();
    ResultRow found =
        Reads.row(
            () -> List.of(view.live().cursor(through)),
            StoredCell.beforeRow(row),
            plan,
            ReadScope.MOST_BRIEF_BYTES,
            scope);
    waste.add(scope.takeDeadCells());
    if (found.more() || found.cells().size() != columns) {
      return null;
    }
    long lowest = Long.MAX_VALUE;
    for (ResultCell cell : found.cells()) {
      lowest = Math.min(lowest, cell.timestampMicros());
    }
    return view.isAboveAllButTheLiveTable(lowest) ? found.cells() : null;
  }

  ResultRow row(
      LongSupplier through, byte[] row, Supplier<ReadPlan> plan, long maxBytes, ReadScope scope) {
    ReadStart start = ReadStart.ofRow(row);
    return read(
        () -> enter(through),
        start,
        scope,
        (_, cursors) -> Reads.row(cursors, start.key(), plan.get(), maxBytes, scope));
  }
}
