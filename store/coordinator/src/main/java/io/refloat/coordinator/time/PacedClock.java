package io.refloat.coordinator.time;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A clock that runs by this process's own, and is held to the running time. While that is not being
 * decided, it is held to the monotonic clocks of witnesses. It shows nanoseconds for which this
 * process was active, and never goes back.
 */
final class PacedClock {
  enum IfUnconfirmed {
    RUNS,
    STOPS
  }

  private final Timeouts timeouts;
  private final IfUnconfirmed ifUnconfirmed;

  /** By process, the confirmed time less its clock, as of its last reading. */
  private final Map<Long, Long> witnesses = new HashMap<>();

  /** The same for the running time. */
  private @Nullable Long runningOffset;

  private long shown;
  private long confirmed;

  /** How far it was ahead at the last comparison, less what it has made up for since. */
  private long lead;

  PacedClock(Timeouts timeouts, IfUnconfirmed ifUnconfirmed) {
    this.timeouts = timeouts;
    this.ifUnconfirmed = ifUnconfirmed;
  }

  /** Another process has counted the time since the last turn, if any was active. */
  void resume() {
    stopFollowing();
    witnesses.clear();
    confirmed = Math.min(confirmed, shown);
    lead = Math.max(lead, 0);
  }

  /** A long time between two turns may be a leap. If it was a pause, it is made up for later. */
  Duration advance(Duration passed) {
    long skew = timeouts.clockSkew().toNanos();
    long step = Math.min(passed.toNanos(), timeouts.longestGrace().toNanos());
    if (lead < -skew) {
      step = -lead;
      lead = 0;
    } else if (lead > skew) {
      long withheld = Math.min(lead - skew, step);
      step -= withheld;
      lead -= withheld;
    }
    long allowed = confirmed + mostLead() - shown;
    if (ifUnconfirmed == IfUnconfirmed.STOPS && step > allowed) {
      step = allowed;
      // Making up for a stop would age whatever was dated during it.
      stopFollowing();
    }
    shown += step;
    return Duration.ofNanos(step);
  }

  void follow(long runningMicros) {
    long running = runningMicros * 1_000;
    confirm(runningOffset == null ? startOfAComparison() : running + runningOffset);
    runningOffset = confirmed - running;
    witnesses.clear();
  }

  /** What the running time gains until it is next followed does not count. */
  void stopFollowing() {
    runningOffset = null;
  }

  /** The fastest witness counts, since others may have stood still. None puts this clock on. */
  void witnessed(ProcessClocks.Values clocks) {
    long its = clocks.monotonic() * 1_000;
    Long offset = witnesses.get(clocks.process());
    if (offset != null) {
      confirm(Math.max(confirmed, Math.min(its + offset, shown)));
    }
    witnesses.put(clocks.process(), startOfAComparison() - its);
  }

  private long startOfAComparison() {
    return ifUnconfirmed == IfUnconfirmed.STOPS ? confirmed : shown - lead;
  }

  /** A greater lead is written off, or the clock would stand still for as long. */
  private void confirm(long time) {
    confirmed = Math.max(time, shown - mostLead());
    lead = shown - confirmed;
  }

  private long mostLead() {
    return timeouts.giveUp().toNanos();
  }
}
