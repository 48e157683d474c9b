package io.refloat.coordinator.tenants;

/**
 * The whole cluster's token bucket for one limit on a rate. Servers' reports drain it. Once it is
 * empty the caller is over its limit until it is full again, and servers are told a level. It is
 * not durable, since a successor works it out again from a second's reports.
 */
final class RateControl {
  // In seconds' worth of the limit.
  private static final double BURST = 2;

  /** So deep that a caller gains nothing by flooding, pausing until it is forgiven, and so on. */
  private static final double DEEPEST_DEBT = 60;

  /** A debt is repaid slowly, so that the rate stays near the limit meanwhile. */
  private static final double MOST_CORRECTION = 0.08;

  /** A caller with one request at a time waits only part of the time, and needs a high level. */
  private static final double HIGHEST_LEVEL = 4;

  /** A flood that is silent for less than so many seconds has probably only stalled. */
  private static final double LONGEST_STALL = 10;

  /** Servers that together make so many times the limit need a lower level at once. */
  private static final double FAR_TOO_MUCH = 2.5;

  private static final double MOST_RISE = 32;
  private static final double USUAL_RATE_SPAN = 4;

  /** What servers' latest reports add up to. */
  static final class Sums {
    double rate;

    /** The mean number of servers at which the caller was waiting. */
    double waitingServers;

    int activeServers;
  }

  private double limit;
  private double tokens;
  private double level;
  private double usualRate;
  private double waitingServers;
  private double usualWaitingServers;
  private double silentFor;
  private int roundsTooFast;
  private boolean isNew = true;

  RateControl(long limit) {
    this.limit = (double) limit;
    tokens = this.limit * BURST / 4;
  }

  void setLimit(long next) {
    limit = (double) next;
  }

  void charge(long used) {
    tokens -= (double) used;
  }

  /** A server's report has changed the mean number of those with a waiter by so much. */
  void noteWaiting(double more) {
    waitingServers += more;
  }

  /** 0 while the caller is within its limit. */
  double level() {
    return level;
  }

  double usualRate() {
    return usualRate;
  }

  /** Whether the next round should not wait for its time. */
  boolean isUrgent() {
    return level == 0 ? tokens < -limit / 2 : level * waitingServers > FAR_TOO_MUCH * limit;
  }

  void round(Sums latest, double seconds) {
    tokens = Math.clamp(tokens + limit * seconds, -limit * DEEPEST_DEBT, limit * BURST);
    usualRate += (latest.rate - usualRate) * (isNew ? 1 : Math.min(seconds / USUAL_RATE_SPAN, 1));
    waitingServers = latest.waitingServers;
    // A predecessor may have been holding it back.
    boolean isHeld = isNew && latest.waitingServers > 0 && latest.rate < 2 * limit;
    isNew = false;
    if (isHeld) {
      tokens = Math.min(tokens, 0);
    }
    double target =
        limit * (1 + Math.clamp(tokens / limit / 10, -MOST_CORRECTION, MOST_CORRECTION));
    boolean isSilent = latest.rate < limit / 20 && latest.waitingServers < 0.5;
    silentFor = isSilent ? silentFor + seconds : 0;
    if (!isSilent) {
      usualWaitingServers +=
          (latest.waitingServers - usualWaitingServers) * Math.min(seconds / USUAL_RATE_SPAN, 1);
    }
    if (isHeld) {
      level = target / Math.max(latest.waitingServers, 1 / HIGHEST_LEVEL);
    } else if (level == 0) {
      level = tokens < 0 ? target / Math.max(latest.activeServers, 1) : 0;
    } else if (isSilent && silentFor < LONGEST_STALL) {
      level = Math.min(level, target / Math.max(usualWaitingServers, 1 / HIGHEST_LEVEL));
    } else {
      // A level that was too low fills the bucket too, and that is no reason to let the caller go.
      boolean isWithin = tokens >= limit * BURST && latest.waitingServers < 0.5;
      level = isWithin ? 0 : nextLevel(latest, target);
    }
  }

  /**
   * A level above most servers' demand holds nobody back, and the usual step would take many rounds
   * to get below it. So each further round that is too fast halves it once more.
   */
  private double nextLevel(Sums latest, double target) {
    roundsTooFast = latest.rate > 1.25 * target ? Math.min(roundsTooFast + 1, 4) : 0;
    double usual = target / Math.max(latest.waitingServers, 1 / HIGHEST_LEVEL);
    double lowest = target / Math.max(latest.activeServers, 1);
    double next = Math.max(usual / (1 << Math.max(roundsTooFast - 1, 0)), Math.min(usual, lowest));
    return Math.min(next, level * MOST_RISE);
  }
}
