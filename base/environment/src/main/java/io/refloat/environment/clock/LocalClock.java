package io.refloat.environment.clock;

import io.refloat.environment.TimeSteps;
import org.jspecify.annotations.Nullable;

/**
 * This process's own anchor, and what it has seen of its monotonic clock since that was last found
 * true. It must be looked at every period. Safe to use from any thread.
 */
public final class LocalClock {
  /** Readers take no lock for this part of a period after a look, so it counts of each gap. */
  private static final long UNLOCKED_DIVISOR = 8;

  /**
   * All of this changes at once, so that no reader has the time of a cold start without its steps.
   *
   * @param offset null until the process is anchored
   * @param missed the gaps between looks that no other clock has yet borne out or belied
   * @param evenSince the last gap or correction. What was read before it can no longer be compared
   */
  public record State(
      long monotonic, @Nullable Bounds offset, long missed, long evenSince, TimeSteps steps) {
    public boolean isAnchored() {
      return offset != null;
    }

    /** The running time that has certainly passed, unless this clock runs fast; or 0. */
    public long running() {
      return offset == null ? 0 : monotonic + offset.least() - missed;
    }
  }

  private final ProcessClocks clocks;
  private final ClockLimits limits;
  private volatile State state;

  // Guarded by this.
  private long silence;
  private long earlierSilences;
  private long unansweredSince = Long.MAX_VALUE;

  /** For how long it had kept pace with others before those silences. A fast clock never has. */
  private long inStep;

  LocalClock(ProcessClocks clocks, ClockLimits limits, TimeSteps steps) {
    this.clocks = clocks;
    this.limits = limits;
    long now = clocks.monotonic();
    state = new State(now, null, 0, now, steps);
  }

  State now() {
    State last = state;
    long now = clocks.monotonic();
    return now - last.monotonic() > unlocked()
        ? look()
        : new State(now, last.offset(), last.missed(), last.evenSince(), last.steps());
  }

  TimeSteps steps() {
    return state.steps();
  }

  synchronized ClockReading.@Nullable OwnAnchor anchor() {
    State now = look();
    if (now.offset() == null) {
      return null;
    }
    long alone = inStep < limits.gap() ? 0 : earlierSilences + unusualSilence();
    TimeSteps steps = now.steps();
    return new ClockReading.OwnAnchor(
        steps.count(), steps.shiftMicros(), now.offset(), now.missed(), alone);
  }

  /** Questions are about to be sent. */
  synchronized State asking() {
    State now = look();
    unansweredSince = Math.min(unansweredSince, now.monotonic());
    return now;
  }

  /** An anchored clock of another machine has answered, and may have shown this one's time. */
  synchronized void answered(boolean hasCaughtUp) {
    look();
    long alone = earlierSilences + unusualSilence();
    if (hasCaughtUp) {
      inStep = alone == 0 ? inStep + silence : 0;
    }
    earlierSilences = hasCaughtUp ? 0 : alone;
    silence = 0;
    unansweredSince = Long.MAX_VALUE;
  }

  /** Takes in a decision that was made in that state. False if there has been a gap since. */
  synchronized boolean settle(State judged, Bounds decided) {
    State now = look();
    Bounds own = now.offset();
    if (now.evenSince() != judged.evenSince()) {
      return false;
    }
    if (own != null && own.isNear(decided, limits.agreement())) {
      boolean isBehind = decided.minus(own).least() > limits.drift();
      Bounds next = isBehind ? decided : own.narrowedBy(decided);
      state = new State(now.monotonic(), next, 0, now.evenSince(), now.steps());
      return true;
    }
    restart(now.steps(), decided);
    return true;
  }

  synchronized void restart(TimeSteps steps, Bounds offset) {
    long now = look().monotonic();
    state = new State(now, offset, 0, now, steps);
    silence = 0;
    earlierSilences = 0;
    unansweredSince = Long.MAX_VALUE;
    inStep = 0;
  }

  /** Neither settles a gap nor counts as a correction. */
  synchronized void adjust(TimeSteps steps, @Nullable Bounds offset) {
    State now = look();
    state = new State(now.monotonic(), offset, now.missed(), now.evenSince(), steps);
  }

  private synchronized State look() {
    State last = state;
    long now = clocks.monotonic();
    long passed = now - last.monotonic();
    if (passed > limits.gap()) {
      long missed = last.isAnchored() ? last.missed() + passed - unlocked() : 0;
      state = new State(now, last.offset(), missed, now, last.steps());
    } else {
      silence += passed;
      state = new State(now, last.offset(), last.missed(), last.evenSince(), last.steps());
    }
    return state;
  }

  /** A period passes between any two answers. */
  private long unusualSilence() {
    boolean hasCalledInVain = state.monotonic() - limits.agreement() > unansweredSince;
    return hasCalledInVain && silence > limits.period() + limits.agreement() ? silence : 0;
  }

  private long unlocked() {
    return limits.period() / UNLOCKED_DIVISOR;
  }
}
