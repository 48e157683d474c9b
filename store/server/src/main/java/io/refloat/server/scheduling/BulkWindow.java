package io.refloat.server.scheduling;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;

/**
 * How many calls of heavy bulk work a server has under way, which may be a part of one. Fair turns
 * do not shield others from such work, since it also fills the log, the disks and the heap. So the
 * window follows the harm itself: it shrinks while over one in a hundred of the other flows' small
 * calls take far longer than they did without that work, and otherwise grows. Swift steers a sender
 * by delay in the same way. See journal/decisions/pacing-bulk-work.md. Thread-safe.
 */
final class BulkWindow {
  static final double LEAST = 1.0 / 8;

  /** So wide a window holds nothing back. */
  static final double OPEN = 32;

  private static final double FIRST = 1;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** Flushes outlast the work that caused them. */
  private static final long CALM_AFTER_NANOS = SECONDS.toNanos(3);

  private static final long FORGET_AFTER_NANOS = SECONDS.toNanos(10);

  /** A call is slow if it takes so many times the calm's ninth decile, and at least so long. */
  private static final int TIMES_THE_USUAL = 3;

  private static final long LEAST_SLOW_NANOS = MILLISECONDS.toNanos(15);
  private static final double SLOW_SHARE = 0.01;

  /** A period counts for no more calls, so a busy server's window moves no faster. */
  private static final int MOST_CALLS = 25;

  /** And for no fewer, so a flow with a few calls a second cannot hold a job down. */
  private static final int LEAST_CALLS = 10;

  private static final int CALLS_REMEMBERED = 500;

  // Steps are natural logarithms.
  private static final double STEP_FOR_A_SLOW_CALL = 0.2;
  private static final double LARGEST_FALL = 0.7;
  private static final double LARGEST_RISE = 0.05;
  private static final double STEP_OF_THE_USUAL = 0.002;
  private static final double LARGEST_RISE_OF_THE_USUAL = 0.2;

  private static final int BITS = 21;
  private static final long MASK = (1L << BITS) - 1;

  /** Of this period: all calls, those over the usual, and the slow ones, from the lowest bits. */
  private final AtomicLong counts = new AtomicLong();

  // Changed only under the lock.
  private volatile double window = FIRST;
  private volatile long usualNanos = LEAST_SLOW_NANOS;
  private volatile long periodEndsNanos;

  // Guarded by this.
  private long calmNanos = usualNanos;
  private long bulkNanos;

  /** Some calls are slow without any bulk work, such as reads of cold data. */
  private double calmSlowShare;

  BulkWindow(long nowNanos) {
    periodEndsNanos = nowNanos;
    bulkNanos = nowNanos - FORGET_AFTER_NANOS;
  }

  double width() {
    return window;
  }

  /** A call has come that the window applies to. */
  synchronized void noteBulk(long nowNanos) {
    window = nowNanos - bulkNanos >= FORGET_AFTER_NANOS ? FIRST : window;
    bulkNanos = nowNanos;
  }

  /** A small call of another flow has been answered. Seldom takes the lock. */
  void noteSmallCall(long tookNanos, long nowNanos) {
    long usual = usualNanos;
    long over = tookNanos > usual ? 1 : 0;
    long slow = tookNanos > TIMES_THE_USUAL * usual ? 1 : 0;
    counts.addAndGet(1 + (over << BITS) + (slow << (2 * BITS)));
    if (nowNanos - periodEndsNanos >= 0) {
      endPeriod(nowNanos);
    }
  }

  private synchronized void endPeriod(long nowNanos) {
    long packed = nowNanos - periodEndsNanos < 0 ? 0 : counts.getAndSet(0);
    long calls = packed & MASK;
    if (calls == 0) {
      return;
    }
    periodEndsNanos = nowNanos + PERIOD_NANOS;
    double weight = Math.min(1, (double) MOST_CALLS / (double) calls);
    double all = weight * (double) calls;
    boolean isCalm = nowNanos - bulkNanos >= CALM_AFTER_NANOS;
    double slow = weight * (double) (packed >> (2 * BITS));
    // What the least window does not cure has another cause, and must not hold a job down for good.
    double asCalm = isCalm ? 1 : window <= LEAST ? 1.0 / 16 : 0;
    learnTheUsual(all, weight * (double) ((packed >> BITS) & MASK), asCalm);
    calmSlowShare += asCalm * (slow - calmSlowShare * all) / CALLS_REMEMBERED;
    if (!isCalm) {
      double allowed = SLOW_SHARE * Math.max(all, LEAST_CALLS) + calmSlowShare * all;
      double step = STEP_FOR_A_SLOW_CALL * (allowed - slow);
      window =
          Math.clamp(
              window * StrictMath.exp(Math.clamp(step, -LARGEST_FALL, LARGEST_RISE)), LEAST, OPEN);
    }
  }

  /** Follows the ninth decile, but beside bulk work not above that of the calm. */
  private synchronized void learnTheUsual(double all, double over, double asCalm) {
    double step = Math.min(STEP_OF_THE_USUAL * (10 * over - all), LARGEST_RISE_OF_THE_USUAL);
    long next = (long) ((double) usualNanos * StrictMath.exp(step));
    calmNanos += (long) (asCalm * (double) (next - calmNanos));
    usualNanos = Math.max(Math.min(next, calmNanos), LEAST_SLOW_NANOS / TIMES_THE_USUAL);
  }
}
