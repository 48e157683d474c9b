package io.refloat.shard.compaction;

import io.refloat.environment.Environment;
import io.refloat.shard.file.ReadScope;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says when a shard's files are surveyed, and whether what is found calls for a compaction of them
 * all. Thread-safe. See journal/decisions/garbage.md.
 */
public final class SurveyPolicy {
  /**
   * Of what no delete has left: overwritten cells, and parts of shared files that nobody refers to.
   * Files then hold at most 1.6 times what is live, and twice if the sample has been unlucky.
   */
  private static final double MOST_UNUSED = 0.375;

  /**
   * Before a survey that nobody waits for. A shard that has just opened has better things to do.
   */
  private static final Duration REST = Duration.ofSeconds(10);

  /** So often within the shortest limit on age, files that have no summary are surveyed again. */
  private static final int SURVEYS_PER_AGE = 16;

  private final Environment environment;
  private final long fewestBytes;

  // Guarded by this.
  private @Nullable GarbageSurvey settled;
  private long goodForMicros;
  private long settledNanos;
  private List<StoragePath> shared = List.of();

  public SurveyPolicy(Environment environment, int blockBytes) {
    this.environment = environment;
    fewestBytes = (long) CompactionPolicy.FEWEST_DEAD_BLOCKS * blockBytes;
    settledNanos = environment.nanos();
  }

  /** Whether there may be garbage that no earlier survey has seen. Reads nothing. */
  public synchronized boolean isDue(GarbageSurvey survey) {
    if (settled != null && isSame(settled, survey)) {
      return false;
    }
    if (CompactionPolicy.bytesOf(survey.files()) < fewestBytes) {
      settle(survey);
      return false;
    }
    return environment.since(settledNanos).compareTo(REST) >= 0 || survey.isUrgent();
  }

  /** Reads the files. A purge promises its space, so what was cut out need be no large part. */
  public boolean findsMuch(GarbageSurvey survey, ReadScope scope) {
    GarbageSurvey.Findings found = survey.measure(scope);
    synchronized (this) {
      shared =
          found.outside().entrySet().stream()
              .filter(it -> it.getValue() >= fewestBytes)
              .map(Map.Entry::getKey)
              .toList();
    }
    long dead = (long) (found.deadFraction() * (double) found.used());
    long charged = Math.max(found.charged(), found.used());
    return found.cutOut() >= fewestBytes
        || (survey.hasDeletes() && isMuch(dead, CompactionPolicy.MOST_GARBAGE, found.used()))
        || isMuch(charged - found.used() + dead, MOST_UNUSED, charged);
  }

  /** The files in which the last survey found much that is not this shard's. */
  public synchronized List<StoragePath> sharedFiles() {
    return shared;
  }

  /** No survey is due again until something changes. */
  public synchronized void settle(GarbageSurvey survey) {
    settled = survey;
    settledNanos = environment.nanos();
    shared =
        survey.files().stream()
            .map(it -> it.ref().path())
            .filter(shared::contains)
            .distinct()
            .toList();
    goodForMicros =
        survey.garbage().schema().families().stream()
            .filter(it -> it.maxAgeMicros() > 0 && survey.dependsOnTime())
            .mapToLong(it -> it.maxAgeMicros() / SURVEYS_PER_AGE)
            .map(it -> Math.max(it, CompactionPolicy.MOST_MICROS_BETWEEN_LOOKS))
            .min()
            .orElse(Long.MAX_VALUE);
  }

  private boolean isSame(GarbageSurvey then, GarbageSurvey now) {
    long passed = now.garbage().agreed().micros() - then.garbage().agreed().micros();
    return then.files().equals(now.files())
        && then.garbage().schema().equals(now.garbage().schema())
        && shared.stream()
            .allMatch(it -> Objects.equals(then.references().get(it), now.references().get(it)))
        && Math.abs(passed) <= goodForMicros;
  }

  private boolean isMuch(long bytes, double part, long of) {
    return bytes >= fewestBytes && bytes >= part * of;
  }
}
