package io.refloat.shard;

import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.compaction.CompactionScope;
import io.refloat.shard.edit.HistoryEntry;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.run.RunFormat;
import io.refloat.shard.run.SortedRun;
import io.refloat.shard.run.Tiering;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes runs of frozen tables, and merges runs. Neither waits for the other, or for a flush.
 *
 * <p>A run's checkpoint is what replaying its edits would give, and no more. So it is as small as
 * the run is, however many clients the shard remembers, and is made without the write lock.
 */
final class RunMaker {
  private final ShardContext context;
  private final RunFormat format;
  private final Tiering tiering;
  private final ReadPath contents;
  private final FileMaker files;
  private final EarlierDeletes deletes;
  private final Lock sealing = new ReentrantLock();
  private final Lock merging = new ReentrantLock();

  /**
   * Only new runs or reads can make a merge due, and {@link #needsMerge} is asked far more often.
   */
  private final AtomicBoolean hasNews = new AtomicBoolean();

  RunMaker(
      ShardContext context,
      OpenSpec opening,
      ReadPath contents,
      FileMaker files,
      EarlierDeletes deletes) {
    this.context = context;
    this.format = context.runFormat(opening.epoch(), opening.range());
    this.tiering = Tiering.of(opening.epoch());
    this.contents = contents;
    this.files = files;
    this.deletes = deletes;
  }

  /** Seals the tables that were frozen with no edit above {@code counter}. */
  void sealThrough(long counter, BooleanSupplier cancelled) throws InterruptedException {
    sealing.lockInterruptibly();
    try {
      for (ImmutableMemtables.Frozen frozen : contents.current().unflushed().frozen()) {
        if (frozen.through() <= counter) {
          seal(frozen, cancelled);
        }
      }
    } finally {
      sealing.unlock();
    }
  }

  /** A run leaves out what later edits in it hide, so those must be visible before it is. */
  private void seal(ImmutableMemtables.Frozen frozen, BooleanSupplier cancelled)
      throws InterruptedException {
    InFlightEdits.awaitDurable(frozen.lastEdit());
    WriteHistory history = context.newHistory();
    List<HistoryEntry> receipts = new ArrayList<>();
    frozen.table().forEachReceipt(receipts::add);
    history.addAll(receipts);
    List<CellCursor> cursors = List.of(frozen.table().cursor(Long.MAX_VALUE));
    SortedRun run = make(frozen.after(), frozen.through(), 1, _ -> cursors, history, cancelled);
    contents.replace(sources -> sources.withUnflushed(all -> all.withSealed(frozen, run)));
    contents.runSeeks().noteSealed(run, contents.current().unflushed().runs());
    hasNews.set(true);
  }

  boolean needsMerge() {
    boolean mayBeDue = hasNews.getAndSet(false) || contents.runSeeks().haveGrown();
    if (!mayBeDue || plan(contents.current().unflushed().untakenRuns()) == null) {
      return false;
    }
    hasNews.set(true);
    return true;
  }

  void merge(BooleanSupplier cancelled) throws InterruptedException {
    merging.lockInterruptibly();
    try {
      List<SortedRun> runs = contents.current().unflushed().untakenRuns();
      Tiering.Merge plan = plan(runs);
      if (plan != null) {
        merge(runs.subList(plan.from(), runs.size()), plan.depth(), cancelled);
      }
    } finally {
      merging.unlock();
    }
  }

  private void merge(List<SortedRun> inputs, int depth, BooleanSupplier cancelled) {
    WriteHistory history = context.newHistory();
    inputs.forEach(input -> history.absorb(input.cells().readCheckpoint()));
    FileMaker.Inputs cursors =
        scope -> inputs.stream().map(run -> run.cells().uncachedCursor(scope)).toList();
    long after = inputs.getFirst().outline().after();
    SortedRun run =
        make(after, inputs.getLast().outline().through(), depth, cursors, history, cancelled);
    contents.replace(sources -> sources.withUnflushed(all -> all.withMerged(inputs, run)));
  }

  private Tiering.@Nullable Merge plan(List<SortedRun> runs) {
    Tiering.Merge forTheirNumber = tiering.plan(runs.stream().map(SortedRun::weight).toList());
    return forTheirNumber != null ? forTheirNumber : contents.runSeeks().plan(runs);
  }

  private SortedRun make(
      long after,
      long through,
      int depth,
      FileMaker.Inputs cursors,
      WriteHistory history,
      BooleanSupplier cancelled) {
    Horizons horizons = history.horizons();
    FileMaker maker = files.countingVersionsIf(deletes.allowCountingThrough(through));
    try (var meter = MemoryMeter.unlimited(context.budget(), Use.FLUSH)) {
      return format.make(
          context.layout(0).forARun(),
          after,
          depth,
          writer ->
              maker.sift(cursors, meter, CompactionScope.UNBROKEN, horizons, writer, cancelled),
          history.checkpoint(new Sequence(format.epoch().value(), through)));
    }
  }
}
