package io.refloat.coordinator.time;

import com.google.common.collect.Comparators;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * Holds the procedure engine's clock to the running time, for which two machines vouch. Tokens,
 * snapshots for undo and the leases of loads all end by that clock. Used on the core's thread only.
 */
final class EnginePace {
  private final Timeouts timeouts;

  /** How much more the engine's clock has gained in this term than the running time. */
  private Duration lead = Duration.ZERO;

  private long decidedMicros;
  private boolean isAhead;

  EnginePace(Timeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** A long time between two turns may be a leap. If it was a pause, it is made up for later. */
  Duration believed(Duration passed) {
    Duration believed = isAhead ? Duration.ZERO : Comparators.min(passed, timeouts.longestGrace());
    if (lead.negated().compareTo(timeouts.clockSkew()) > 0) {
      believed = lead.negated();
    }
    lead = lead.plus(believed);
    return believed;
  }

  void decided(long runningMicros) {
    lead =
        decidedMicros == 0
            ? Duration.ZERO
            : lead.minus(runningMicros - decidedMicros, ChronoUnit.MICROS);
    decidedMicros = runningMicros;
    isAhead = lead.compareTo(timeouts.clockSkew()) > 0;
  }
}
