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
 * wait, and an idle server never wakes for a beat. Used by one thread.
 */
public final class Beat {
  public static final Duration USUAL = Duration.ofMillis(10);
  public static final Duration LONGEST = Duration.ofMillis(60);

  private final Environment environment;
  private final long periodNanos;
  private long nextNanos;

  /** With a period of zero, nothing ever waits. */
  public Beat(Duration period, Environment environment) {
    this.environment = environment;
    periodNanos = period.toNanos();
    nextNanos = environment.nanos();
  }

  /** Whether a request of any kind may wait for a beat. */
  public static boolean isPatient(Object request) {
    return request instanceof WriteRequest write && write.getPatient();
  }

  public boolean isKept() {
    return periodNanos > 0;
  }

  /** Zero if what has arrived may be taken in now. */
  public long nanosUntilNext() {
    return Math.max(nextNanos - environment.nanos(), 0);
  }

  /** Notes that the port has taken writes in, having begun to look for them at that time. */
  public void struck(long beganNanos) {
    long late = beganNanos - nextNanos;
    if (isKept() && late >= 0) {
      nextNanos = beganNanos - late % periodNanos + periodNanos;
    }
  }
}
