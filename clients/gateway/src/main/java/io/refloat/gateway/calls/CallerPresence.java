package io.refloat.gateway.calls;

import com.google.common.collect.Comparators;
import io.refloat.environment.Environment;
import io.refloat.protocol.CallerPings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Whether a caller has lately shown that it still waits, by answering a ping. It is a lease that
 * counts from the question, since the answer may have lain unread while this process was paused.
 * See journal/bugs/paused-gateway-sent-a-stale-write.md.
 */
final class CallerPresence {
  private static final Duration RENEWAL = Duration.ofMillis(100);

  /** So that a lease outlasts the next renewal, with slack. */
  private static final int ROUNDS_PER_LEASE = 3;

  private final CallerPings pings;
  private final CompletableFuture<?> end;
  private final Runnable onAnswer;
  private final Environment environment;
  private final AtomicLong askedNanos;
  private volatile long untilNanos;

  private CallerPresence(
      CallerPings pings, CompletableFuture<?> end, Runnable onAnswer, Environment environment) {
    this.pings = pings;
    this.end = end;
    this.onAnswer = onAnswer;
    this.environment = environment;
    untilNanos = environment.nanos();
    askedNanos = new AtomicLong(untilNanos);
  }

  /** Pings until the call's {@code end}. */
  static CallerPresence watch(
      CallerPings pings, CompletableFuture<?> end, Runnable onAnswer, Environment environment) {
    var presence = new CallerPresence(pings, end, onAnswer, environment);
    presence.ask(Duration.ZERO);
    return presence;
  }

  boolean isShown() {
    return environment.nanos() - untilNanos < 0;
  }

  /**
   * When the last question that has been answered was put, if it {@linkplain #isShown is shown}.
   */
  long askedNanos() {
    return askedNanos.get();
  }

  /** Asks out of turn, which leaves the lease as it is. */
  void askNow(Runnable then) {
    var _ = ping(environment.nanos()).thenRun(then);
  }

  /** Those who share a ping hear of its answer in any order. */
  private CompletableFuture<?> ping(long asked) {
    return pings
        .ping()
        .thenRun(() -> askedNanos.updateAndGet(last -> asked - last > 0 ? asked : last));
  }

  /** A slow answer lengthens only the next lease, which a caller that has left never gets. */
  private void ask(Duration lastRoundTrip) {
    if (end.isDone()) {
      return;
    }
    long asked = environment.nanos();
    Duration lease = RENEWAL.plus(lastRoundTrip).multipliedBy(ROUNDS_PER_LEASE);
    var _ =
        ping(asked)
            .thenRun(
                () -> {
                  untilNanos = asked + lease.toNanos();
                  onAnswer.run();
                  Duration took = environment.since(asked);
                  environment.after(
                      Comparators.max(RENEWAL.minus(took), Duration.ZERO), () -> ask(took));
                });
  }
}
