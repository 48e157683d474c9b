package io.refloat.shard.compaction;

import io.refloat.shard.cells.TombstoneCounts;
import io.refloat.shard.file.FileSummary;
import io.refloat.shard.file.ReadScope;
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
  private static final double MOST_GARBAGE = 0.23;

  /** Less is not worth a new file. */
  private static final int FEWEST_DEAD_BLOCKS = 4;

  /** So often within the shortest limit on age, files that have not changed are looked at again. */
  private static final int LOOKS_PER_AGE = 64;

  private static final long MOST_MICROS_BETWEEN_LOOKS = TimeUnit.MINUTES.toMicros(1);

  /** So often within that limit, files that have no summary are surveyed again. */
  private static final int SURVEYS_PER_AGE = 16;

  private final int blockBytes;

  // Guarded by this.
  private @Nullable Choice last;

  /** The last for which a survey has found too little, or could find nothing. */
  private @Nullable Choice surveyed;

  /** What still looked dead in the last output, so that a wrong estimate costs one rewrite only. */
  private Map<SortedFile, Long> overestimated = Map.of();

  private record Choice(
      List<SortedFile> files, Garbage garbage, long goodForMicros, @Nullable CompactionPlan plan) {
    boolean holdsFor(List<SortedFile> present, Garbage now) {
      return files.equals(present)
          && garbage.schema().equals(now.schema())
          && Math.abs(now.agreed().micros() - garbage.agreed().micros()) <= goodForMicros;
    }
  }

  public CompactionPolicy(int blockBytes) {
    this.blockBytes = blockBytes;
  }

  /** Null if the files are fine as they are. */
  public synchronized @Nullable CompactionPlan plan(List<SortedFile> files, Garbage garbage) {
    if (last == null || !last.holdsFor(files, garbage)) {
      long goodFor =
          garbage.schema().families().stream()
              .filter(it -> it.maxAgeMicros() > 0)
              .mapToLong(
                  it -> Math.min(it.maxAgeMicros() / LOOKS_PER_AGE, MOST_MICROS_BETWEEN_LOOKS))
              .min()
              .orElse(Long.MAX_VALUE);
      last = new Choice(files, garbage, goodFor, choose(CompactionPlan.byAge(files), garbage));
    }
    return last.plan;
  }

  /** Whether there may be garbage that neither {@link #plan} nor an earlier survey has seen. */
  public synchronized boolean isDue(GarbageSurvey survey) {
    if (surveyed != null && surveyed.holdsFor(survey.files(), survey.garbage())) {
      return false;
    }
    boolean isDue = isWorthAFile(bytesOf(survey.files())) && survey.mayFindAny();
    if (!isDue) {
      settle(survey);
    }
    return isDue;
  }

  /** Reads the files. A purge promises its space, so what was cut out need be no large part. */
  public boolean findsMuch(GarbageSurvey survey, ReadScope scope) {
    List<SortedFile> files = survey.files();
    return isWorthAFile(survey.bytesCutOut(scope))
        || isMuch((long) (survey.deadFraction(scope) * (double) bytesOf(files)), files);
  }

  /** No survey is due again until something changes. */
  public synchronized void settle(GarbageSurvey survey) {
    long goodFor =
        survey.garbage().schema().families().stream()
            .filter(it -> it.maxAgeMicros() > 0 && survey.dependsOnTime())
            .mapToLong(
                it -> Math.max(it.maxAgeMicros() / SURVEYS_PER_AGE, MOST_MICROS_BETWEEN_LOOKS))
            .min()
            .orElse(Long.MAX_VALUE);
    surveyed = new Choice(survey.files(), survey.garbage(), goodFor, null);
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

  private @Nullable CompactionPlan choose(List<SortedFile> byAge, Garbage garbage) {
    List<SortedFile> dead = byAge.stream().filter(garbage::isAllDead).toList();
    if (isMuch(bytesOf(dead), dead)) {
      return CompactionPlan.ofAll(dead, byAge);
    }
    CompactionPlan wide = CompactionPlan.ofManySmall(byAge);
    CompactionPlan plan = wide != null ? wide : forGarbage(byAge, garbage);
    return plan != null ? plan : TimeWindows.plan(byAge, garbage.schema(), blockBytes);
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

  private static long bytesOf(List<SortedFile> files) {
    return files.stream().mapToLong(SortedFile::cellBytes).sum();
  }
}
