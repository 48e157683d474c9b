package io.refloat.coordinator.detection;

import io.refloat.environment.Timeouts;

/**
 * Decides that another coordinator would do better. One that has lost most servers lets another
 * try. One that never heard most of them is probably that other, and stays for as long as it hears
 * anyone. So does one whose servers are all dead, since they may be trying in vain to join it.
 */
final class IsolationCheck {
  private final Timeouts timeouts;
  private long lastHeardMost;
  private long lastHeardAnybody;
  private boolean hasHeardMost;
  private boolean hasLostAny;

  IsolationCheck(Timeouts timeouts) {
    this.timeouts = timeouts;
  }

  void serverDied() {
    hasLostAny = true;
  }

  /** A server that is still joining may be kept waiting, but shows that we can be reached. */
  void heardJoiningServer(long now) {
    lastHeardAnybody = now;
  }

  /**
   * Called at every tick, with the number of servers that are {@code heard} and can be called, and
   * that should be. Those whose heartbeats come but that were {@code neverReached} have not been
   * lost, or each coordinator in turn would lose the same servers behind their own firewalls.
   *
   * <p>Exactly half is enough, unless it {@code suspectsOwnLink}: that half may be on its own side.
   *
   * @param slowdown see {@link FailureDetector#slowdown}
   */
  boolean isCutOff(
      int heard, int neverReached, int live, boolean suspectsOwnLink, double slowdown, long now) {
    int others = live - neverReached - heard;
    if (suspectsOwnLink ? heard > others : heard >= others) {
      lastHeardMost = now;
      hasHeardMost = heard > 0;
    }
    if (heard > 0 || (live == 0 && !hasLostAny)) {
      lastHeardAnybody = now;
    }
    return hasHeardMost
        ? now - lastHeardMost > (long) (slowdown * timeouts.silence().toNanos())
        : now - lastHeardAnybody > timeouts.giveUp().toNanos();
  }
}
