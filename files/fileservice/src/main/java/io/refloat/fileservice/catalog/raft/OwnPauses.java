package io.refloat.fileservice.catalog.raft;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Notices that this process has not run for a while. A leader could hear nobody in that time, so it
 * must ask its followers again before it concludes that it has lost them. Thread-safe.
 */
final class OwnPauses {
  /**
   * Ratis also waits for as long as we excuse before it looks at its followers again, so a leader
   * that has really lost them notices that much later.
   */
  private static final Duration LONGEST_EXCUSED = ElectionTimeout.LONGEST.multipliedBy(4);

  private final Environment environment;
  private long ranAtNanos;
  private long wokeAtNanos;
  private Duration lastPause = Duration.ZERO;

  OwnPauses(Environment environment) {
    this.environment = environment;
    this.ranAtNanos = environment.nanos();
  }

  /** To be called more often than a leader sends heartbeats. */
  synchronized void noteRunning() {
    Duration gap = environment.since(ranAtNanos);
    ranAtNanos += gap.toNanos();
    if (gap.compareTo(ElectionTimeout.SHORTEST) > 0) {
      wokeAtNanos = ranAtNanos;
      lastPause = Collections.min(List.of(gap, LONGEST_EXCUSED));
    }
  }

  /**
   * The length of a pause that ended within that time, or zero. Whichever thread wakes first
   * notices the pause, so the caller need not be lucky.
   */
  synchronized Duration endedWithin(Duration time) {
    noteRunning();
    return environment.since(wokeAtNanos).compareTo(time) < 0 ? lastPause : Duration.ZERO;
  }
}
