package io.refloat.shard;

import io.refloat.shard.file.FileOutline;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.ReplaySource;
import io.refloat.shard.model.RunOutline;
import io.refloat.shard.run.RunFormat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's files and inherited runs, opened, and the write history that they hold. That is most of
 * an opening's work and needs no log, so an heir can do it while the tails are on their way. It
 * serves for one opening.
 */
public final class StoredPast {
  final WriteHistory history;
  final List<SortedFile> files;
  final List<SortedFile> runs;

  private final ShardContext context;
  private final OpenSpec opening;

  /** Fills the {@code history}, and has {@code salvaged} among its files. */
  StoredPast(
      ShardContext context,
      OpenSpec opening,
      List<SortedFile> salvaged,
      WriteHistory history,
      DedupLoader dedup) {
    this.context = context;
    this.opening = opening;
    this.history = history;
    files = ReadView.plus(openFiles(), salvaged);
    // The newest first: it says which of the older outcomes no client will ask about again.
    runs = openRuns(dedup);
    dedup.restore(ReadView.plus(files, opening.cleared().stream().map(this::open).toList()));
  }

  /** Touches no tail, and writes nothing. So no file of the shard may have been given up. */
  public static StoredPast open(ShardContext context, OpenSpec opening) {
    if (!opening.givenUp().isEmpty()) {
      throw new IllegalArgumentException("a file must be salvaged first");
    }
    WriteHistory history = context.newHistory();
    try (var dedup = new DedupLoader(context, history)) {
      return new StoredPast(context, opening, List.of(), history, dedup);
    }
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
    for (ReplaySource inheritance : opening.inheritancesInOrder().reversed()) {
      RunFormat format = context.runFormat(inheritance.epoch(), opening.rangeOf(inheritance));
      for (CheckpointedRun run : unflushedRuns(inheritance).reversed()) {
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
    return List.copyOf(runs.reversed());
  }

  /** The list of runs may be older than the last flush, which then ended where one of them does. */
  static List<CheckpointedRun> unflushedRuns(ReplaySource inheritance) {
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
}
