package io.refloat.shard.compaction;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.file.FileSummary;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.FamilySpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files for a shard's periodic compaction, which takes the garbage that is too little
 * for any other. It leaves the later files that will expire whole: merging those would join their
 * windows of time, and snapshots would keep both copies. See journal/decisions/sweeps.md.
 */
public final class Sweep {
  private final Garbage now;
  private final Garbage atTheNext;
  private final long nextMicros;

  /** The next sweep comes after {@code periodMicros}. */
  public Sweep(Garbage now, long periodMicros) {
    this.now = now;
    nextMicros = now.agreed().micros() + periodMicros;
    atTheNext = new Garbage(now.schema(), new ClusterInstant(nextMicros, now.agreed().steps()));
  }

  /** Null if every file can be left to expire. */
  public @Nullable CompactionPlan plan(List<SortedFile> files) {
    List<SortedFile> byAge = CompactionPlan.byAge(files);
    int count = byAge.size();
    while (count > 0 && willExpireWhole(byAge.get(count - 1))) {
      count--;
    }
    List<SortedFile> inputs =
        count > 0
            ? byAge.subList(0, count)
            : byAge.stream().filter(it -> it.hasCells() && now.isAllDead(it)).toList();
    return inputs.isEmpty() ? null : CompactionPlan.ofAll(inputs, byAge);
  }

  /** One that has dead cells already must do so before the next sweep. */
  private boolean willExpireWhole(SortedFile file) {
    FileSummary summary = file.summary();
    return summary != null
        && summary.tombstones().total() == 0
        && summary.highestTimestamps().entrySet().stream()
            .allMatch(it -> willExpire(now.schema().withId(it.getKey()), it.getValue()))
        && (now.bytesPastLimits(file) == 0 || atTheNext.isAllDead(file));
  }

  private boolean willExpire(@Nullable FamilySpec family, long highestTimestamp) {
    return family != null
        && family.maxAgeMicros() > 0
        && family.unit().microsOf(highestTimestamp) <= nextMicros;
  }
}
