package io.refloat.environment.clock;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time as one monotonic clock has carried it on, with no correction. It is ahead of
 * the cluster's if that clock has leapt, or if those that keep the time have stood still. In the
 * second case their wall clocks are soon put forward by just as much, which {@linkplain #bearsOut
 * tells the two apart}. Safe to use from any thread.
 */
public final class CarriedTime {
  /** The cluster's time was at least {@code micros} when the clock showed {@code monotonic}. */
  public record Sighting(long micros, long monotonic) {
    public long carriedTo(long monotonicNow) {
      return micros + monotonicNow - monotonic;
    }

    private Sighting or(@Nullable Sighting other) {
      return other == null || micros >= other.carriedTo(monotonic) ? this : other;
    }
  }

  private final ClockLimits limits;

  // The best of this spell of the cluster's time and of the last. Older ones would add up drift.
  private @Nullable Sighting present;
  private @Nullable Sighting former;
  private long spell;

  public CarriedTime(ClockLimits limits) {
    this.limits = limits;
  }

  /**
   * Whether wall clocks that are so far ahead of the cluster's time are right. Otherwise they would
   * have to be wrong by just as much as a monotonic clock that has gained so much on it.
   */
  public static boolean bearsOut(long gainedMicros, long aheadMicros, ClockLimits limits) {
    return Math.min(gainedMicros, aheadMicros) > limits.period()
        && Math.abs(gainedMicros - aheadMicros) <= limits.lead();
  }

  /** For how much of the cluster's time a sighting is kept, at most. */
  public static long memory(ClockLimits limits) {
    return 4 * limits.settling();
  }

  public synchronized void saw(Sighting latest) {
    long its = latest.micros() / (memory(limits) / 2);
    if (its > spell || its < spell - 1) {
      former = its == spell + 1 ? present : null;
      present = null;
      spell = its;
    }
    present = latest.or(present);
  }

  /** The one that gives the latest time. */
  public synchronized Optional<Sighting> best() {
    return Optional.ofNullable(present).map(it -> it.or(former));
  }
}
