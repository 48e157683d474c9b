package io.refloat.coordinator.balancing;

import io.refloat.coordinator.core.Term;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Decides when balancing, splitting and merging wait, and says why. It belongs to the core's
 * thread.
 */
final class AutomationPause {
  private final Term term;
  private final BooleanSupplier clusterIsBehind;
  private final long settlingNanos;

  /** When the present backlog began. One that comes and goes counts as the same. */
  private long behindSinceNanos;

  private long lastBehindNanos;
  private long orphans;
  private long orphansSinceNanos;
  private long settledNanos;
  private boolean wasPaused;
  private volatile String reason = "";

  AutomationPause(Term term, Duration settling, BooleanSupplier clusterIsBehind) {
    settlingNanos = settling.toNanos();
    settledNanos = term.nanos();
    this.term = term;
    this.clusterIsBehind = clusterIsBehind;
    behindSinceNanos = term.nanos();
    lastBehindNanos = behindSinceNanos - longestWait();
    term.metrics()
        .gauge(
            "refloat_automation_paused",
            "1 while balancing, splitting and merging wait for a recovery, a backlog or disk space.",
            () -> reason.isEmpty() ? 0 : 1);
  }

  /**
   * Returns whether they must wait just now. With most servers behind there is nowhere better for a
   * shard. But no backlog outlasts its requests' timeouts: a cluster that stays behind is just
   * slow. Nor do they wait longer for a recovery that has stopped getting on.
   */
  boolean update(long missingOrphans) {
    long longestWait = longestWait();
    if (missingOrphans != orphans) {
      orphans = missingOrphans;
      orphansSinceNanos = term.nanos();
    }
    boolean behind = clusterIsBehind.getAsBoolean();
    if (behind) {
      if (term.nanos() - lastBehindNanos >= longestWait) {
        behindSinceNanos = term.nanos();
      }
      lastBehindNanos = term.nanos();
    }
    if (orphans > 0 && term.nanos() - orphansSinceNanos < longestWait) {
      behindSinceNanos = term.nanos();
      unsettle();
      return pause("a recovery");
    }
    return behind && term.nanos() - behindSinceNanos < longestWait && pause("a backlog");
  }

  /** Says that shards are being recovered, which may be over by the next update. */
  void unsettle() {
    settledNanos = term.nanos() + settlingNanos;
  }

  /**
   * Whether a recovery is so recent that heirs still work off the requests that had waited. They
   * look slow and their shards hot, and a move would add to the wait.
   */
  boolean isSettling() {
    return term.nanos() - settledNanos < 0;
  }

  /** Returns whether the whole round was calm. */
  boolean endRound() {
    if (term.storage().space().isFull()) {
      pause("disk space");
    }
    boolean wasCalm = !wasPaused;
    if (wasCalm) {
      reason = "";
    }
    wasPaused = false;
    return wasCalm;
  }

  /** What they wait for, or an empty string. */
  String reason() {
    return reason;
  }

  private long longestWait() {
    return term.timeouts().lastResort().toNanos() * 2;
  }

  private boolean pause(String awaited) {
    reason = awaited;
    wasPaused = true;
    return true;
  }
}
