package io.refloat.server.tenants;

import io.refloat.protocol.tenants.RateUse;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;

/**
 * One server's part in keeping one limit on a rate: a token bucket that lets an item in while it is
 * not empty, and may then be overdrawn. How it fills depends on what the coordinator has said.
 *
 * <ul>
 *   <li>The caller is within its limit: at the whole limit, so uneven traffic is never refused.
 *   <li>It is over: only while somebody waits here, at a level that is the limit divided by the
 *       number of servers at which somebody waits. So tokens appear wherever the traffic has gone.
 * </ul>
 *
 * What it was last told holds for as long as no coordinator answers. Thread-safe. See
 * journal/decisions/cluster-wide-limits.md.
 */
public final class RateBucket {
  private static final double NANOS = 1e9;

  // All in seconds.
  private static final double BURST = 1;
  private static final double BURST_WHEN_OVER = 0.25;
  private static final double SHORTEST_WAIT = 0.002;
  private static final double USUAL_WAIT = 0.05;
  private static final double LONGEST_WAIT = 2;
  private static final double LONGEST_TURN = 0.1;
  private static final double SHORTEST_STALL = 0.25;
  private static final double LONGEST_STALL = 4;
  private static final double DOUBLING = 2;
  private static final double FIRST_GUESSES = 5;

  /** With more servers waiting than this, large items must not all fall due together. */
  private static final int FEW_SERVERS = 16;

  private final RandomGenerator random;
  private final long bornNanos;

  // All guarded by this. Times are seconds since it was made.
  private double limit;
  private double level;
  private int servers;
  private double overSince;
  private double heardAt;

  private double tokens;
  private double filledAt;
  private double usualCost = 1;
  private double waitedUntil = -LONGEST_WAIT;
  private double queueEnd;
  private boolean owesEntry;
  private boolean knowsCost;
  private double turn = LONGEST_TURN;

  private long unreported;
  private double unreportedWait;

  public RateBucket(long limit, int servers, RandomGenerator random, long nowNanos) {
    this.limit = (double) limit;
    this.servers = Math.max(servers, 1);
    this.random = random;
    bornNanos = nowNanos;
    tokens = this.limit * BURST;
  }

  /** How many of these items may come in, from the first on. They are charged. */
  public synchronized int admit(int items, IntToLongFunction cost, long nowNanos) {
    fill(nowNanos);
    if (items > 0) {
      payEntry((double) cost.applyAsLong(0));
    }
    long sum = 0;
    int admitted = 0;
    while (admitted < items && tokens > (double) sum) {
      sum += cost.applyAsLong(admitted++);
    }
    if (admitted > 0) {
      take(sum, admitted);
    }
    return admitted;
  }

  /** The same for items whose cost will be known only when they are {@linkplain #charge done}. */
  public synchronized int admit(int items, long nowNanos) {
    fill(nowNanos);
    payEntry(usualCost);
    return tokens > 0 ? (int) Math.min(Math.ceil(tokens / usualCost), items) : 0;
  }

  public synchronized void charge(long cost, int items, long nowNanos) {
    fill(nowNanos);
    take(cost, items);
  }

  /** Takes back the charge for what was refused after all. */
  public synchronized void refund(long cost) {
    tokens += (double) cost;
    unreported -= cost;
  }

  /**
   * Notes that so many items were turned away, and says when to come back. Each call is given a
   * time after the last one's, so thousands of clients come back one by one and not in a storm.
   */
  public synchronized int millisToWait(int items, long nowNanos) {
    double now = fill(nowNanos);
    double rate = rate();
    // What all servers mint ahead of need stays within a third of a second's worth of the limit.
    double shortest = Math.clamp(limit / 3 / servers / rate, SHORTEST_WAIT, USUAL_WAIT);
    // The first level is a guess, so nobody is sent away for long on the strength of it.
    double longest = isOver() ? Math.clamp((now - overSince) / 2, 0.25, LONGEST_WAIT) : 1;
    double wait = Math.max(queueEnd - now, Math.max(-tokens / rate, shortest));
    if (wait >= longest) {
      wait = longest * (1 - random.nextDouble() / 4);
      turn = Math.max(turn * 0.9, LONGEST_TURN / 1_000);
    } else if (wait < longest / 4) {
      turn = Math.min(turn * 1.1, LONGEST_TURN);
    }
    queueEnd = now + Math.min(wait + Math.min(items * usualCost / rate, turn), longest);
    int millis = (int) (wait * 1_000) + 1; // a little more than the debt, or it is refused again
    waitedUntil = Math.max(waitedUntil, now + millis / 1e3);
    return millis;
  }

  /** Whether somebody has been kept waiting of late. */
  public synchronized boolean isThrottling(long nowNanos) {
    return secondsAt(nowNanos) < waitedUntil + LONGEST_WAIT;
  }

  /** How many items a client that is being throttled should send at once. */
  public synchronized double itemsInATurn() {
    return rate() * turn / usualCost;
  }

  public synchronized double usualCost() {
    return usualCost;
  }

  public synchronized void setLimit(long next, long nowNanos) {
    fill(nowNanos);
    level *= (double) next / limit;
    limit = (double) next;
    tokens = Math.min(tokens, limit * BURST);
  }

  /** Whether the coordinator should hear of it before the next regular report. */
  public synchronized boolean isUrgent(long nowNanos) {
    return secondsAt(nowNanos) < waitedUntil + 0.5 || (double) unreported > 2 * limit / servers;
  }

  /** What has happened since the last time. */
  public synchronized RateUse.Builder takeUse(long nowNanos) {
    fill(nowNanos);
    var use =
        RateUse.newBuilder().setUsed(unreported).setWaitedMicros((int) (unreportedWait * 1e6));
    unreported = 0;
    unreportedWait = 0;
    return use;
  }

  /** The coordinator's answer to that, where 0 means that the caller is within its limit. */
  public synchronized void heard(double told, int serversNow, long nowNanos) {
    double now = fill(nowNanos);
    boolean wasOver = isOver();
    servers = Math.max(serversNow, 1);
    double next =
        mayHaveStalled(now) ? Math.min(told, level * (1 + (now - heardAt) / DOUBLING)) : told;
    if (next > 2 * level) {
      queueEnd = now;
    }
    level = next;
    heardAt = now;
    if (isOver() && !wasOver) {
      overSince = now;
      tokens = 0;
      owesEntry = true;
    } else if (isOver()) {
      tokens = Math.min(tokens, level * BURST_WHEN_OVER);
    }
  }

  /**
   * Whether this server's waiters have just gone. As a flood stalls, ever fewer servers have any,
   * so the level soars. Were all to follow it, they would let everything in when the flood returns.
   */
  private synchronized boolean mayHaveStalled(double now) {
    double idle = now - waitedUntil;
    return isOver()
        && now > overSince + FIRST_GUESSES
        && idle > SHORTEST_STALL
        && idle < LONGEST_STALL;
  }

  /** Or each server would let one more large item in just as the caller is found to be over. */
  private synchronized void payEntry(double cost) {
    if (owesEntry && isOver()) {
      overdraw(cost);
      usualCost = knowsCost ? usualCost : Math.max(cost, 1);
    }
    owesEntry = false;
  }

  private synchronized void take(long cost, int items) {
    double weight = knowsCost ? Math.min(items / 4.0, 1) : 1;
    usualCost += (Math.max((double) cost / items, 1) - usualCost) * weight;
    knowsCost = true;
    unreported += cost;
    overdraw((double) cost);
  }

  /** A long debt is drawn anew with the same mean, so that those of many servers end evenly. */
  private synchronized void overdraw(double cost) {
    tokens -= cost;
    double rate = rate();
    if (rate < limit / FEW_SERVERS && -tokens > rate * LONGEST_WAIT && -tokens <= cost) {
      tokens *= -StrictMath.log(1 - random.nextDouble());
    }
  }

  /** Returns the time. */
  private synchronized double fill(long nowNanos) {
    double now = Math.max(secondsAt(nowNanos), filledAt);
    double rate = rate();
    double waited = Math.max(Math.min(now, waitedUntil) - filledAt, 0);
    double room = Math.max(rate * (isOver() ? BURST_WHEN_OVER : BURST) - tokens, 0);
    double minted = Math.min(rate * (isOver() ? waited : now - filledAt), room);
    tokens = Math.min(tokens + minted, rate * BURST);
    unreportedWait += Math.min(waited, minted / rate);
    filledAt = now;
    return now;
  }

  private synchronized boolean isOver() {
    return level > 0;
  }

  private synchronized double rate() {
    return isOver() ? level : limit;
  }

  private double secondsAt(long nanos) {
    return (double) (nanos - bornNanos) / NANOS;
  }
}
