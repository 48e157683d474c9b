package io.refloat.shard.compaction;

import io.refloat.shard.cells.TombstoneCounts;
import io.refloat.shard.file.FileSummary;
import io.refloat.shard.file.SortedFile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one shard's next compaction: for its garbage, or else for the number of its files. It is
 * asked many times a second, so it keeps its last answer. Thread-safe. See
 * journal/decisions/garbage.md.
 */
public final class CompactionPolicy {
  /**
   * Files then hold at most 1.3 times what is live, and a byte is freed for about three rewritten.
   */
  static final double MOST_GARBAGE = 0.23;

  /** Less is not worth a new file. */
  static final int FEWEST_DEAD_BLOCKS = 4;

  /** So often within the shortest limit on age, files that have not changed are looked at again. */
  private static final int LOOKS_PER_AGE = 64;

  static final long MOST_MICROS_BETWEEN_LOOKS = TimeUnit.MINUTES.toMicros(1);

  private final int blockBytes;
  private final int uncompactedFiles;

  // Guarded by this.
  private @Nullable Choice last;

  /** What still looked dead in the last output, so that a wrong estimate costs one rewrite only. */
  private Map<SortedFile, Long> overestimated = Map.of();

  private record Choice(
      List<SortedFile> files,
      Garbage garbage,
      long goodForMicros,
      @Nullable CompactionPlan forGarbage,
      @Nullable CompactionPlan plan) {
    boolean holdsFor(List<SortedFile> present, Garbage now) {
      return files.equals(present)
          && garbage.schema().equals(now.schema())
          && Math.abs(now.agreed().micros() - garbage.agreed().micros()) <= goodForMicros;
    }
  }

  public CompactionPolicy(int blockBytes, int uncompactedFiles) {
    this.uncompactedFiles = uncompactedFiles;
    this.blockBytes = blockBytes;
  }

  /** Null if the files are fine as they are. */
  public @Nullable CompactionPlan plan(List<SortedFile> files, Garbage garbage) {
    return choice(files, garbage).plan;
  }

  /** The same, but only for garbage that the files' summaries show. */
  public @Nullable CompactionPlan planForGarbage(List<SortedFile> files, Garbage garbage) {
    return choice(files, garbage).forGarbage;
  }

  /** The same, but only for their number and sizes. It is not remembered, since few ask. */
  public @Nullable CompactionPlan planBySize(List<SortedFile> files, Garbage garbage) {
    List<SortedFile> byAge = CompactionPlan.byAge(files);
    CompactionPlan wide = CompactionPlan.ofManySmall(byAge);
    return wide != null ? wide : byTiers(byAge, garbage);
  }

  private @Nullable CompactionPlan byTiers(List<SortedFile> byAge, Garbage garbage) {
    return byAge.size() <= uncompactedFiles
        ? null
        : TimeWindows.plan(byAge, garbage.schema(), blockBytes);
  }

  private synchronized Choice choice(List<SortedFile> files, Garbage garbage) {
    if (last == null || !last.holdsFor(files, garbage)) {
      long goodFor =
          garbage.schema().families().stream()
              .filter(it -> it.maxAgeMicros() > 0)
              .mapToLong(
                  it -> Math.min(it.maxAgeMicros() / LOOKS_PER_AGE, MOST_MICROS_BETWEEN_LOOKS))
              .min()
              .orElse(Long.MAX_VALUE);
      last = choose(files, garbage, goodFor);
    }
    return last;
  }

  /** Takes in the result of a compaction, and the garbage as it was reckoned when that began. */
  public synchronized void compacted(CompactionPlan plan, SortedFile output, Garbage before) {
    if (plan.reach() == CompactionScope.FROM_THE_START) {
      overestimated = Map.of(output, before.bytesPastLimits(output));
    }
  }

  /** Whether unflushed tombstones hide so much that a compaction would follow their flush. */
  public boolean isWorthFlushing(
      TombstoneCounts unflushed, List<SortedFile> files, Garbage garbage) {
    return isMuch(garbage.bytesDeleted(unflushed, files), files);
  }

  private Choice choose(List<SortedFile> files, Garbage garbage, long goodFor) {
    List<SortedFile> byAge = CompactionPlan.byAge(files);
    List<SortedFile> dead = byAge.stream().filter(garbage::isAllDead).toList();
    if (isMuch(bytesOf(dead), dead)) {
      CompactionPlan unread = CompactionPlan.ofAll(dead, byAge);
      return new Choice(files, garbage, goodFor, unread, unread);
    }
    CompactionPlan forGarbage = forGarbage(byAge, garbage);
    CompactionPlan wide = CompactionPlan.ofManySmall(byAge);
    CompactionPlan plan = wide != null ? wide : forGarbage;
    return new Choice(
        files, garbage, goodFor, forGarbage, plan != null ? plan : byTiers(byAge, garbage));
  }

  /** The oldest files, up to the one with which the most is gained, if anything is. */
  private @Nullable CompactionPlan forGarbage(List<SortedFile> byAge, Garbage garbage) {
    long deadBytes = 0;
    long bytesSoFar = 0;
    double mostGained = 0;
    int best = 0;
    for (int i = 0; i < byAge.size(); i++) {
      SortedFile file = byAge.get(i);
      List<SortedFile> soFar = byAge.subList(0, i + 1);
      FileSummary summary = file.summary();
      deadBytes += garbage.bytesPastLimits(file) - overestimated.getOrDefault(file, 0L);
      deadBytes += summary == null ? 0 : garbage.bytesDeleted(summary.tombstones(), soFar);
      bytesSoFar += file.cellBytes();
      double gained = deadBytes - MOST_GARBAGE * bytesSoFar;
      if (gained >= mostGained) {
        mostGained = gained;
        best = i + 1;
      }
    }
    if (best == 0 || !isMuch(deadBytes, byAge)) {
      return null;
    }
    CompactionPlan plan = CompactionPlan.ofAll(byAge.subList(0, best), byAge);
    return plan.reach() == CompactionScope.FROM_THE_START
        ? plan
        : CompactionPlan.ofAll(byAge, byAge);
  }

  private boolean isMuch(long deadBytes, List<SortedFile> of) {
    return isWorthAFile(deadBytes) && deadBytes >= MOST_GARBAGE * bytesOf(of);
  }

  private boolean isWorthAFile(long deadBytes) {
    return deadBytes >= (long) FEWEST_DEAD_BLOCKS * blockBytes;
  }

  static long bytesOf(List<SortedFile> files) {
    return files.stream().mapToLong(SortedFile::cellBytes).sum();
  }
}
