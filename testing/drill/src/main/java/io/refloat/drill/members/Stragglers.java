package io.refloat.drill.members;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Tells a member to leave the rest of its work, once most of its team have waited for it at their
 * next meeting for a quarter as long as they worked. Made as the work begins. Safe from any thread.
 */
public final class Stragglers implements BooleanSupplier {
  private static final long LEAST_GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Team team;
  private final long beganNanos;
  private long endNanos = Long.MAX_VALUE;

  public Stragglers(Team team) {
    this.team = team;
    beganNanos = team.nanos();
  }

  @Override
  public synchronized boolean getAsBoolean() {
    long now = team.nanos();
    if (endNanos == Long.MAX_VALUE && 2 * team.waiting() > team.size()) {
      endNanos = now + Math.max((now - beganNanos) / 4, LEAST_GRACE_NANOS);
    }
    return now > endNanos;
  }
}
