package io.refloat.server.lifecycle;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ClockLimits;

/**
 * The latest running time from which a cold start would go on, as far as this server knows. Any
 * thread may read it, and {@link ServerClock} changes it under its lock.
 */
final class RecordedTime {
  private final long unrecordedMicros;
  private volatile long micros;
  private volatile boolean isStuck;

  RecordedTime(Timeouts timeouts) {
    unrecordedMicros = ClockLimits.micros(timeouts.clockCatchUp());
  }

  long micros() {
    return micros;
  }

  void reached(long runningMicros) {
    micros = Math.max(micros, runningMicros);
  }

  void setStuck(boolean stuck) {
    isStuck = stuck;
  }

  /** After a cold start, which may have gone on from an earlier time. */
  void forget() {
    micros = 0;
  }

  /** While nothing can record the time, expiry stands still where a cold start would go on. */
  long hold(long runningMicros) {
    return isStuck && micros != 0
        ? Math.min(runningMicros, micros + unrecordedMicros)
        : runningMicros;
  }
}
