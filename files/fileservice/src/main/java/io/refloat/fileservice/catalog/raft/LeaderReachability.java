package io.refloat.fileservice.catalog.raft;

import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds out whether a leader can be called. All of Raft's traffic goes out from the leader, so one
 * behind a firewall would lead for ever and serve nobody. So its followers call it back, and it
 * gives way to a majority that answers it and yet never calls, if one of those could be elected.
 * Thread-safe.
 */
final class LeaderReachability {
  private static final long EVERY_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * A follower that has reached nobody for this long says so, and its leader waits longer. So it
   * must not grow with a member's own timeout.
   */
  static final Duration PATIENCE = Duration.ofNanos(4 * EVERY_NANOS);

  /** The first and the last of a follower's answers in a row since it last called. */
  private record Answers(long firstNanos, long lastNanos) {}

  private final Map<Address, Answers> uncalled = new HashMap<>();
  private final Set<Address> unelectable = new HashSet<>();
  private long nextCallNanos;

  LeaderReachability(long nowNanos) {
    nextCallNanos = nowNanos;
  }

  /** Whether a follower is to call its leader now. */
  synchronized boolean takeTurn(long nowNanos) {
    boolean due = nowNanos - nextCallNanos >= 0;
    nextCallNanos = due ? nowNanos + EVERY_NANOS : nextCallNanos;
    return due;
  }

  synchronized void setUnelectable(Address follower, boolean now) {
    if (now) {
      unelectable.add(follower);
    } else {
      unelectable.remove(follower);
    }
  }

  synchronized void calledBy(Address follower) {
    uncalled.remove(follower);
  }

  /** A call may take {@code slack}, and a longer silence ends a row of answers. */
  synchronized void answered(Address follower, long nowNanos, Duration slack) {
    Answers before = uncalled.get(follower);
    boolean inARow = before != null && nowNanos - before.lastNanos <= slack.toNanos();
    uncalled.put(
        follower, new Answers(before != null && inARow ? before.firstNanos : nowNanos, nowNanos));
  }

  /** It stays true for {@code slack} of silence, in which those followers elect another. */
  synchronized boolean majorityCannotCall(List<Address> members, long nowNanos, Duration slack) {
    List<Address> unable =
        members.stream()
            .filter(
                member -> {
                  Answers it = uncalled.get(member);
                  return it != null
                      && nowNanos - it.lastNanos <= slack.toNanos()
                      && it.lastNanos - it.firstNanos > PATIENCE.plus(slack).toNanos();
                })
            .toList();
    return unable.size() > members.size() / 2 && !unelectable.containsAll(unable);
  }
}
