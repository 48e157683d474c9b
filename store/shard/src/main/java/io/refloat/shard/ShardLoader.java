package io.refloat.shard;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.compaction.CompactionScope;
import io.refloat.shard.file.FileOutline;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ReplaySource;
import io.refloat.shard.model.RunOutline;
import io.refloat.shard.run.RunFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers a shard's past: opens its files and inherited runs, and replays what is in neither. */
final class ShardLoader {
  private final ShardContext context;
  private final OpenSpec opening;
  private final WriteHistory history;
  private final List<ReplaySource> inheritances;

  ShardLoader(ShardContext context, OpenSpec opening, WriteHistory history) {
    this.context = context;
    this.opening = opening;
    this.history = history;
    inheritances =
        opening.inheritances().stream()
            .sorted(Comparator.comparingLong(inheritance -> inheritance.epoch().value()))
            .toList();
  }

  /** What a shard has from before its epoch. */
  record Past(List<SortedFile> files, RecoveredEdits edits) {}

  /**
   * Fills the history, and returns the shard's sources, with {@code salvaged} among its files.
   *
   * @param salvage is asked for, by this thread, only if something must be written
   */
  Past load(Supplier<Salvage> salvage, List<SortedFile> salvaged, BooleanSupplier cancelled) {
    try (var dedup = new DedupLoader(context, history)) {
      return load(dedup, salvage, salvaged, cancelled);
    }
  }

  private Past load(
      DedupLoader dedup,
      Supplier<Salvage> salvage,
      List<SortedFile> salvaged,
      BooleanSupplier cancelled) {
    Supplier<FileMaker> files = () -> salvage.get().files();
    List<SortedFile> recorded = ReadView.plus(openFiles(), salvaged);
    dedup.restore(ReadView.plus(recorded, opening.cleared().stream().map(this::open).toList()));
    List<SortedFile> runs = openRuns(dedup);
    var ofLostRuns = new ArrayList<SortedFile>();
    inheritances.stream()
        .filter(it -> !it.lostRuns().remains().isEmpty())
        .forEach(it -> ofLostRuns.addAll(salvage.get().ofRuns(it, rangeOf(it), dedup)));
    long memoryBytes =
        opening.replayMemoryBytes() - runs.stream().mapToLong(SortedFile::heapBytes).sum();
    dedup.reserveBuffers(
        inheritances.stream().mapToLong(ReplaySource::bufferBytes).max().orElse(0));
    var spills = new Spills(context.environment(), files, cancelled);
    WalBackedEdits left =
        opening
            .inPlaceOfSpills()
            .map(
                rebuilt ->
                    new WalBackedEdits(
                        rebuilt, opening, files.get().filtersAsOfNow(CompactionScope.SCATTERED)))
            .orElse(null);
    var replay = new WalReplay(dedup, spills, left, runs, ofLostRuns, memoryBytes, cancelled);
    Sequence filed =
        recorded.stream().map(SortedFile::checkpointAsOf).reduce(Sequence.FIRST, Sequence::max);
    for (ReplaySource inheritance : inheritances) {
      replayTail(inheritance, replay, filed);
    }
    return new Past(recorded, replay.finish());
  }

  /** Only reads are worth threads. */
  private List<SortedFile> openFiles() {
    List<FileRef> all = opening.files();
    return all.stream().allMatch(it -> outlineOf(it) != null)
        ? all.stream().map(this::open).toList()
        : Prefetcher.of(context.environment(), all, this::open).all();
  }

  private SortedFile open(FileRef ref) {
    FileOutline outline = outlineOf(ref);
    return outline == null
        ? SortedFile.open(context.storage(), context.cache(), ref)
        : SortedFile.open(context.storage(), context.cache(), ref, outline);
  }

  private @Nullable FileOutline outlineOf(FileRef ref) {
    FileOutline outline = opening.outlines().get(ref.path());
    return outline != null && outline.describes(ref) ? outline : null;
  }

  /** The runs keep their indexes at hand, for as long as those fit in half of the memory. */
  private List<SortedFile> openRuns(DedupLoader dedup) {
    long room = opening.replayMemoryBytes() / 2;
    List<SortedFile> runs = new ArrayList<>();
    for (ReplaySource inheritance : inheritances) {
      RunFormat format = context.runFormat(inheritance.epoch(), rangeOf(inheritance));
      for (CheckpointedRun run : unflushedRuns(inheritance)) {
        SortedFile.Opened opened = format.open(run);
        dedup.absorb(opened.checkpoint());
        if (inheritance.cleared()) {
          continue;
        }
        if (opened.file().heapBytes() > room) {
          opened.file().holdNothing();
        }
        room -= opened.file().heapBytes();
        runs.add(opened.file());
      }
    }
    return List.copyOf(runs);
  }

  /** The list of runs may be older than the last flush, which then ended where one of them does. */
  private static List<CheckpointedRun> unflushedRuns(ReplaySource inheritance) {
    List<CheckpointedRun> runs =
        inheritance.runs().stream()
            .dropWhile(run -> run.outline().through() <= inheritance.flushedThrough())
            .toList();
    long counter = inheritance.flushedThrough();
    for (CheckpointedRun run : runs) {
      RunOutline outline = run.outline();
      if (outline.after() < counter || (outline.after() > counter && !inheritance.hasHoles())) {
        throw new CorruptDataException(
            "a run of %s from edit %d on follows edit %d"
                .formatted(inheritance.epoch(), outline.after() + 1, counter));
      }
      counter = outline.through();
    }
    return runs;
  }

  private void replayTail(ReplaySource inheritance, WalReplay replay, Sequence filed) {
    List<RunOutline> runs =
        unflushedRuns(inheritance).stream().map(CheckpointedRun::outline).toList();
    try {
      if (!inheritance.cleared() && inheritance.epoch().value() > opening.filesLostThroughEpoch()) {
        ReplayFilter.requireFiled(inheritance.epoch(), inheritance.flushedThrough(), filed);
      }
      var strand = new ReplayFilter(inheritance, rangeOf(inheritance), runs);
      if (!runs.isEmpty() || !inheritance.lostRuns().remains().isEmpty()) {
        replay.noteEarlierEdits();
      }
      replay.takeAll(strand, inheritance.tail(), inheritance.tailAgain());
    } catch (CorruptDataException e) {
      throw new CorruptDataException("the log of " + inheritance.epoch(), e);
    }
  }

  private KeyRange rangeOf(ReplaySource inheritance) {
    return inheritance.range().intersect(opening.range());
  }
}
