package io.refloat.server.maintenance;

import io.refloat.shard.model.Schema;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Has each shard swept now and then. Other compactions wait until much seems dead, so a shard that
 * is no longer written would keep a few expired, deleted and dropped cells for ever.
 *
 * <p>The times follow from the cluster's clock and the shard's id alone. So they are spread over
 * the period, and a shard that often moves keeps its turn without anything being recorded.
 */
final class PeriodicCompaction {
  private static final long SHORTEST_PERIOD_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final long LONGEST_PERIOD_MICROS = TimeUnit.DAYS.toMicros(30);

  /** A shard that was offline at its time misses a turn; one that serves is this late at most. */
  private static final long LOOK_EVERY_MICROS = TimeUnit.MINUTES.toMicros(1);

  private long lookedMicros;

  /** Takes a time that has certainly passed, or 0 while none is known. */
  void markDue(List<ShardSample> sights, long agreedMicros) {
    if (lookedMicros == 0 || agreedMicros < lookedMicros) {
      lookedMicros = agreedMicros;
    } else if (agreedMicros - lookedMicros >= LOOK_EVERY_MICROS) {
      for (ShardSample sight : sights) {
        long period = periodOf(sight.hosted().schema());
        long offset = (long) (period * ShardJitter.of(sight.hosted().id().value()));
        if ((agreedMicros + offset) / period > (lookedMicros + offset) / period) {
          sight.hosted().compactions().wantSweep(period);
        }
      }
      lookedMicros = agreedMicros;
    }
  }

  /** Half the age of what is kept longest, so that expired cells add at most half to a shard. */
  private static long periodOf(Schema schema) {
    long longestAge =
        schema.families().stream()
            .mapToLong(family -> family.maxAgeMicros() > 0 ? family.maxAgeMicros() : Long.MAX_VALUE)
            .max()
            .orElse(Long.MAX_VALUE);
    return Math.clamp(longestAge / 2, SHORTEST_PERIOD_MICROS, LONGEST_PERIOD_MICROS);
  }
}
