package io.refloat.fileservice.catalog.raft;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * How long a member waits for its leader, its followers or its votes. Like TCP's retransmission
 * timeout, it follows the delays that are really seen: a message that comes late raises it, and it
 * then decays. A peer that is dead sends nothing late, so losing leaders does not make the next
 * failover slower. Thread-safe.
 *
 * <p>A late leader teaches its followers nothing, or they would learn to put up with one that is
 * slow alone. They stand for election, and the time that their votes take shows whether the rest
 * are too.
 */
final class ElectionTimeout {
  static final Duration SHORTEST = Duration.ofMillis(250);
  static final Duration HEARTBEAT = SHORTEST.dividedBy(2);

  /** A longer silence is a fault, which we would not have waited out, and teaches nothing. */
  static final Duration LONGEST = SHORTEST.multipliedBy(12);

  /** But if one such silence follows another, the members are just that slow. */
  static final Duration LONGEST_LASTING = LONGEST.multipliedBy(4);

  private static final double HALF_LIFE_NANOS = LONGEST.multipliedBy(5).toNanos();

  /** Delays on a busy machine have a long tail, so the next may be far worse than the last. */
  private static final int MARGIN = 4;

  /** On a starved machine, one collection may stop a leader for most of a second. */
  private static final int MOST_STRETCH = 5;

  private final Environment environment;
  private final Map<Address, Wait> waits = new HashMap<>();
  private long repliesAsLeader;
  private long peakNanos;
  private long peakAtNanos;
  private OptionalLong longStallEndedNanos = OptionalLong.empty();

  private record Wait(long sinceNanos, long timeoutNanos) {}

  ElectionTimeout(Environment environment) {
    this.environment = environment;
    this.peakAtNanos = environment.nanos();
    environment
        .metrics()
        .gauge(
            "refloat_catalog_election_timeout_seconds",
            "The shortest wait for a leader. Above 0.25, the members have lately been slow.",
            () -> current().toNanos() / 1e9);
  }

  synchronized Duration current() {
    double decayed =
        peakNanos * Math.pow(0.5, (environment.nanos() - peakAtNanos) / HALF_LIFE_NANOS);
    return Duration.ofNanos(
        Math.clamp(
            (long) decayed,
            environment.stretched(SHORTEST, MOST_STRETCH).toNanos(),
            LONGEST_LASTING.toNanos()));
  }

  /** From now on a message from {@code peer} is due within a heartbeat. */
  synchronized void expect(Address peer) {
    waits.put(peer, new Wait(environment.nanos(), current().toNanos()));
  }

  /**
   * Returns what to run when the vote arrives. One that comes after its election was given up
   * counts too, which is how the next learns to wait; but not if some leader has been at work
   * since.
   */
  synchronized Runnable expectVote(Address peer, int needed) {
    expect(peer);
    long before = repliesAsLeader;
    return () -> {
      synchronized (this) {
        if (repliesAsLeader == before) {
          raiseTo(measure(peer, needed));
        }
      }
    };
  }

  /**
   * Takes in a follower's reply, and returns what to run if the next shows that we still lead. A
   * leader that was frozen finds late replies too, but has been replaced, and was slow alone.
   */
  synchronized Runnable answered(Address follower, int needed) {
    repliesAsLeader++;
    long wantedNanos = measure(follower, needed);
    return () -> raiseTo(wantedNanos);
  }

  /**
   * The timeout that a message calls for. What counts is how long we have gone without hearing as
   * many peers as are {@code needed}, so one that is slow alone changes nothing. A stall at most
   * doubles the timeout.
   */
  private long measure(Address peer, int needed) {
    long now = environment.nanos();
    Optional<Wait> stall =
        waits.values().stream()
            .sorted(Comparator.comparingLong(wait -> now - wait.sinceNanos))
            .skip(Math.max(needed - 1, 0))
            .findFirst();
    expect(peer);
    return stall
        .map(wait -> Math.min(calledForBy(wait.sinceNanos, now), 2 * wait.timeoutNanos))
        .orElse(0L);
  }

  private long calledForBy(long stalledSince, long now) {
    long stall = now - stalledSince;
    if (stall <= LONGEST.toNanos()) {
      return Math.min(MARGIN * (stall - HEARTBEAT.toNanos()), LONGEST.toNanos());
    }
    // The answers of several peers may end one stall, which then began before it had ended.
    long sinceLast = stalledSince - longStallEndedNanos.orElse(now);
    longStallEndedNanos = OptionalLong.of(now);
    return stall <= LONGEST_LASTING.toNanos() && sinceLast >= 0 && sinceLast <= LONGEST.toNanos()
        ? 2 * stall
        : 0;
  }

  private synchronized void raiseTo(long wantedNanos) {
    if (wantedNanos > current().toNanos()) {
      peakNanos = Math.min(wantedNanos, LONGEST_LASTING.toNanos());
      peakAtNanos = environment.nanos();
    }
  }
}
