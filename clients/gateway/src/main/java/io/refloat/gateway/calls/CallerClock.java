package io.refloat.gateway.calls;

import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The clock at the other end of one connection, by which attempts say when they began. Arrival less
 * beginning is the clocks' offset plus a delay, so the least such difference is taken for the
 * offset. It rises only on proof that a call was quick. See
 * journal/bugs/abandoned-attempt-lands-after-its-retry.md.
 */
final class CallerClock {
  static final Attributes.Key<CallerClock> OF_CONNECTION = Attributes.Key.create("caller-clock");

  private final Environment environment;
  private final long connectedNanos;

  // Guarded by this. The offset is from the caller's clock to our monotonic one.
  private long offsetMicros;
  private OptionalLong lateSinceNanos = OptionalLong.empty();

  private OptionalLong laggingSinceNanos = OptionalLong.empty();
  private boolean wasAsked;
  private boolean hasComeAgain;

  private CallerClock(Environment environment) {
    this.environment = environment;
    connectedNanos = environment.nanos();
    offsetMicros = micros(connectedNanos) - environment.wallMicros();
  }

  /** Gives each connection its own. */
  static ServerTransportFilter forEachConnection(Environment environment) {
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes given) {
        return given.toBuilder().set(OF_CONNECTION, new CallerClock(environment)).build();
      }
    };
  }

  /**
   * For how long an attempt was on its way.
   *
   * @param sentAfterNanos a moment before which it cannot have been sent, if one is known
   */
  synchronized Duration delayOf(long beganMicros, long arrivedNanos, OptionalLong sentAfterNanos) {
    long longest = arrivedNanos - connectedNanos;
    longest = Math.min(longest, arrivedNanos - sentAfterNanos.orElse(connectedNanos));
    long difference = micros(arrivedNanos) - beganMicros;
    offsetMicros = Math.clamp(offsetMicros, difference - micros(Math.max(longest, 0)), difference);
    return Duration.of(difference - offsetMicros, ChronoUnit.MICROS);
  }

  /**
   * The same for a caller that will show by a ping that it still waits. An attempt that seems older
   * than its connection then tells only that the clock is behind.
   */
  synchronized Duration likelyDelayOf(
      long beganMicros, long arrivedNanos, OptionalLong sentAfterNanos) {
    long difference = micros(arrivedNanos) - beganMicros;
    if (difference - offsetMicros > micros(arrivedNanos - connectedNanos)) {
      offsetMicros = difference;
    }
    return delayOf(beganMicros, arrivedNanos, sentAfterNanos);
  }

  /**
   * Whether to ask for proof, rather than take this delay off an attempt that has time left. That
   * is worth a repeat if the delay is most of the timeout, or lasts. A caller that makes no retries
   * sees the question as an error, and so gets it once.
   */
  synchronized boolean asksForProof(Duration delay, Duration timeout) {
    if (delay.compareTo(Timeouts.DEFAULT.clockSkew()) <= 0) {
      laggingSinceNanos = OptionalLong.empty();
      return false;
    }
    long since = laggingSinceNanos.orElse(environment.nanos());
    laggingSinceNanos = OptionalLong.of(since);
    boolean asks =
        (hasComeAgain || !wasAsked)
            && (delay.compareTo(timeout.dividedBy(2)) > 0
                || environment.since(since).compareTo(Timeouts.DEFAULT.call()) > 0);
    wasAsked |= asks;
    return asks;
  }

  /** Its caller has returned a cookie, perhaps on another connection. */
  synchronized void noteCameAgain() {
    hasComeAgain = true;
  }

  synchronized void noteOnTime() {
    lateSinceNanos = OptionalLong.empty();
  }

  /**
   * For a caller that can give no proof. Calls that were held up arrive together, so if all have
   * seemed late for long, its clock has been set back.
   */
  synchronized void noteLateWithoutProof(Duration delay) {
    if (lateSinceNanos.isEmpty()) {
      lateSinceNanos = OptionalLong.of(environment.nanos());
    } else if (environment.since(lateSinceNanos.getAsLong()).compareTo(Timeouts.DEFAULT.call())
        > 0) {
      offsetMicros += TimeUnit.MICROSECONDS.convert(delay);
      lateSinceNanos = OptionalLong.empty();
    }
  }

  private static long micros(long nanos) {
    return TimeUnit.NANOSECONDS.toMicros(nanos);
  }
}
