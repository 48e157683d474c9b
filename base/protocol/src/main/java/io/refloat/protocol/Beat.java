package io.refloat.protocol;

import io.refloat.environment.Environment;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;

/**
 * When a server's port takes in patient writes, which are those that no caller waits for. An append
 * costs three syncs, and a wake as much as the write that it is for. No client can batch another's
 * writes, so with hundreds of clients each write would pay for both. On a beat they share one wake,
 * one round of clocks and one append.
 *
 * <p>The port takes them in at most once in each period. So the first write after a lull does not
 * wait, and an idle server never wakes for a beat. While processors are short the period stretches,
 * since work that comes in larger batches takes less of them, and requests wait longer for a
 * processor than for the beat. One thread keeps it, and any may ask for its period.
 */
public final class Beat {
  public static final Duration USUAL = Duration.ofMillis(10);
  public static final Duration LONGEST = Duration.ofMillis(60);

  private static final int MOST_STRETCH = 3;

  private final Environment environment;
  private final Duration usual;
  private long nextNanos;

  /** With a period of zero, nothing ever waits. */
  public Beat(Duration period, Environment environment) {
    this.environment = environment;
    usual = period;
    nextNanos = environment.nanos();
  }

  /** Whether a request of any kind may wait for a beat. */
  public static boolean isPatient(Object request) {
    return request instanceof WriteRequest write && write.getPatient();
  }

  public boolean isKept() {
    return !usual.isZero();
  }

  /** Whether it is longer than {@link #USUAL}, by a shortage or by the operator's choice. */
  public boolean isLong() {
    return periodNanos() > USUAL.toNanos();
  }

  /** As it is just now. */
  public long periodNanos() {
    long stretched = environment.stretched(usual, MOST_STRETCH).toNanos();
    return Math.min(stretched, Math.max(LONGEST.toNanos(), usual.toNanos()));
  }

  /** Zero if what has arrived may be taken in now. */
  public long nanosUntilNext() {
    return Math.max(nextNanos - environment.nanos(), 0);
  }

  /** Notes that the port has taken writes in, having begun to look for them at that time. */
  public void struck(long beganNanos) {
    long late = beganNanos - nextNanos;
    if (isKept() && late >= 0) {
      long period = periodNanos();
      nextNanos = beganNanos - late % period + period;
    }
  }
}
