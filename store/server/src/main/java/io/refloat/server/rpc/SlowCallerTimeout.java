package io.refloat.server.rpc;

import io.refloat.environment.Environment;
import io.refloat.protocol.Limits;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A wait for a caller, which is cut short if what is kept for that caller is in others' way. */
final class SlowCallerTimeout implements Environment.Alarm {
  /** A caller that has not asked for the next part by now never will. */
  static final Duration USUAL = Limits.CALL_TIMEOUT.multipliedBy(2);

  private static final Duration LOOK_EVERY = USUAL.dividedBy(10);

  private final Environment environment;
  private final BooleanSupplier isInTheWay;
  private final Runnable giveUp;

  // Guarded by this.
  private Environment.@Nullable Alarm next;
  private boolean cancelled;

  /** Runs {@code giveUp} unless it is cancelled first, and no sooner than {@code shortest}. */
  SlowCallerTimeout(
      Environment environment, Duration shortest, BooleanSupplier isInTheWay, Runnable giveUp) {
    this(environment, shortest, USUAL, isInTheWay, giveUp);
  }

  /** The same, but what is in nobody's way is kept for {@code longest}. */
  SlowCallerTimeout(
      Environment environment,
      Duration shortest,
      Duration longest,
      BooleanSupplier isInTheWay,
      Runnable giveUp) {
    this.environment = environment;
    this.isInTheWay = isInTheWay;
    this.giveUp = giveUp;
    lookAfter(shortest, longest.minus(shortest));
  }

  @Override
  public synchronized void cancel() {
    cancelled = true;
    if (next != null) {
      next.cancel();
    }
  }

  private synchronized void lookAfter(Duration pause, Duration leftThen) {
    if (!cancelled) {
      next = environment.after(pause, () -> look(leftThen));
    }
  }

  private void look(Duration left) {
    if (!left.isPositive() || isInTheWay.getAsBoolean()) {
      giveUp.run();
    } else {
      // On a starved server, the caller's word may have come, and be waiting to be read.
      lookAfter(environment.stretched(LOOK_EVERY, 3), left.minus(LOOK_EVERY));
    }
  }
}
