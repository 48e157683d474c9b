package io.refloat.drill.members;

import java.time.Duration;

/**
 * How far another machine's clock is ahead of ours, from round trips that read it. A reading is
 * good to half its trip, and less good with age, since the clocks drift. Safe from any thread.
 */
public final class ClockFit {
  /** Twice what a quartz clock that nobody steers is allowed. */
  private static final double MOST_DRIFT = 200e-6;

  private final double drift;
  private volatile Reading best = new Reading(0, 0, 0);
  private boolean begun;
  private long worstError;

  private record Reading(long at, long offset, long halfTrip) {}

  public ClockFit() {
    this(MOST_DRIFT);
  }

  private ClockFit(double drift) {
    this.drift = drift;
  }

  /** For a clock that is this machine's own, counted from another origin. */
  static ClockFit ofThisMachine() {
    return new ClockFit(0);
  }

  /** Notes that their clock showed {@code theirs} between two readings of ours, in nanoseconds. */
  public synchronized void add(long sent, long theirs, long received) {
    long halfTrip = Math.ceilDiv(received - sent, 2);
    var reading = new Reading(sent, theirs - (sent + halfTrip), halfTrip);
    if (!begun) {
      begun = true;
      best = reading;
      return;
    }
    long error = errorOf(best, received);
    long apart = Math.abs(reading.offset() - best.offset());
    boolean jumped = apart > error + errorOf(reading, received);
    worstError = Math.max(worstError, jumped ? apart + halfTrip : error);
    if (jumped || errorOf(reading, received) < error) {
      best = reading;
    }
  }

  /** What to add to our clock. Zero until there is a reading. */
  public long offsetNanos() {
    return best.offset();
  }

  /** The most by which the offset can have been wrong at any time up to {@code now}. */
  synchronized Duration worstError(long now) {
    return Duration.ofNanos(begun ? Math.max(worstError, errorOf(best, now)) : 0);
  }

  /** The most by which it can be wrong now. */
  Duration error(long now) {
    return Duration.ofNanos(errorOf(best, now));
  }

  /** For when the offset has not been used yet. */
  synchronized void forgetErrors() {
    worstError = 0;
  }

  private long errorOf(Reading reading, long now) {
    return reading.halfTrip() + (long) Math.ceil(drift * (now - reading.at()));
  }
}
