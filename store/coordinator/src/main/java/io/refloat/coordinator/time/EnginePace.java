package io.refloat.coordinator.time;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.procedure.Leader;
import java.time.Duration;

/**
 * Holds the procedure engine's two clocks to what other machines confirm. They differ only while
 * none does: deleting late is harmless, but committing late is not. Used on the core's thread only.
 *
 * <p>It outlasts a term. A coordinator that hears no server resigns every few seconds, and would
 * otherwise get away with a little gain in each.
 */
public final class EnginePace {
  private final PacedClock ofLog;
  private final PacedClock ofDeadlines;

  public EnginePace(Timeouts timeouts) {
    ofLog = new PacedClock(timeouts, PacedClock.IfUnconfirmed.STOPS);
    ofDeadlines = new PacedClock(timeouts, PacedClock.IfUnconfirmed.RUNS);
  }

  void beginTerm() {
    ofLog.resume();
    ofDeadlines.resume();
  }

  Leader.Believed believed(Duration passed) {
    return new Leader.Believed(ofLog.advance(passed), ofDeadlines.advance(passed));
  }

  /** The log's clock leaves out what this machine's has gained, as the ages of cells do. */
  void decided(long runningMicros, long gainMicros, boolean isSeconded) {
    ofDeadlines.follow(runningMicros);
    if (isSeconded) {
      ofLog.follow(runningMicros - gainMicros);
    } else {
      ofLog.stopFollowing();
    }
  }

  void witnessed(ProcessClocks.Values clocks) {
    ofLog.witnessed(clocks);
    ofDeadlines.witnessed(clocks);
  }
}
