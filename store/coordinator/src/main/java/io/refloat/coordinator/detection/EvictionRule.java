package io.refloat.coordinator.detection;

import java.time.Duration;

/**
 * The one rule by which a server is blamed: it has shown a trouble for longer than {@code limit},
 * and all that while a {@code quorum} has been free of it. Times are on the detector's clock.
 */
final class EvictionRule {
  /** Who must be free of a trouble before anyone is blamed for it. */
  enum Quorum {
    /** The coordinator, and at least half of the servers. */
    HALF,
    COORDINATOR
  }

  /** How widespread a trouble is. */
  record Spread(int affected, int servers, boolean affectsCoordinator) {
    boolean spares(Quorum quorum) {
      return !affectsCoordinator && (quorum == Quorum.COORDINATOR || 2 * affected <= servers);
    }
  }

  final DeathCause cause;
  private final long limit;
  private final Quorum quorum;
  private final long longestGrace;
  private long stretchedLimit;
  private boolean hasQuorum = true;
  private long lastHadQuorum;
  private long blameFrom;

  EvictionRule(DeathCause cause, Duration limit, Quorum quorum, Duration longestGrace) {
    this.cause = cause;
    this.limit = limit.toNanos();
    this.stretchedLimit = this.limit;
    this.quorum = quorum;
    this.longestGrace = longestGrace.toNanos();
  }

  /**
   * Servers get over a common trouble one by one, and the later the longer it lasted, since their
   * retries have backed off. So when the quorum is back, the rest get as long again.
   *
   * @param slowdown see {@link FailureDetector#slowdown}. The last resorts take no notice of it.
   */
  void assess(Spread spread, double slowdown, long now) {
    stretchedLimit = quorum == Quorum.HALF ? (long) (limit * slowdown) : limit;
    boolean had = hasQuorum;
    hasQuorum = spread.spares(quorum);
    if (hasQuorum) {
      if (!had) {
        blameFrom = Math.max(blameFrom, now + Math.min(now - lastHadQuorum, longestGrace));
      }
      lastHadQuorum = now;
    }
  }

  /** For a trouble whose spread the caller knows better. Nobody gets more than the plain limit. */
  boolean blamesAmid(Spread spread, ServerHealth server, long now) {
    return spread.spares(quorum) && server.shows(cause, now) && now - server.onset(cause) > limit;
  }

  boolean blames(ServerHealth server, long now) {
    return hasQuorum
        && server.shows(cause, now)
        && now - Math.max(server.onset(cause), blameFrom) > stretchedLimit;
  }
}
