package io.refloat.server.scheduling;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How far one kind of a flow's work has fallen behind. It tells overload from what only looks like
 * it. A burst, a pause and an outage each leave a long queue, and so does a caller with a large
 * window. But only in overload does the queue grow period after period while the server works. See
 * journal/decisions/shedding.md. For one thread at a time.
 */
final class Arrears {
  /** Work that has waited less than this is in no queue to speak of. */
  static final long HARMLESS_WAIT_NANOS = MILLISECONDS.toNanos(100);

  /** A period also lasts until a few items have been served, so that a stall is only one. */
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  private static final int FEWEST_SERVED = 4;

  /** So much of the callers' timeout may the work fall behind, within these bounds. */
  private static final int TIMEOUTS_PER_PATIENCE = 16;

  private static final long LEAST_PATIENCE_NANOS = SECONDS.toNanos(1);
  private static final long MOST_PATIENCE_NANOS = SECONDS.toNanos(5);

  /** However bad, fewer periods than this in a row may be one event. */
  private static final int FEWEST_PERIODS = 3;

  /** Falling short of what it has lately done, a server is ailing, and that usually passes. */
  private static final double WEIGHT_OF_A_SHORTFALL = 0.25;

  /** If a queue has stood for longer than this, the ailment is not passing. */
  private static final double PASSES_WITHIN_NANOS = (double) SECONDS.toNanos(15);

  private static final double RATE_MEMORY_NANOS = (double) SECONDS.toNanos(2);
  private static final double PEAK_MEMORY_NANOS = (double) SECONDS.toNanos(120);

  // Of this period.
  private long beganNanos;
  private long offered;
  private long served;
  private long servedAgain;
  private long longestWaitNanos;
  private long timeoutNanos;
  private boolean lackedRoom;

  // Items a nanosecond.
  private double rate;
  private double peakRate;
  private double rateBehindAQueue;

  private double shareServed = 1;
  private double stoodNanos;

  /** Items. */
  private double behind;

  /** The same at the least patience, and only for a load that it has never carried. */
  private double flood;

  Arrears(long nowNanos) {
    beganNanos = nowNanos;
  }

  /** Of new requests, wherever they now wait. */
  void offered(long items) {
    offered += items;
  }

  /** The flow's queue has filled its share of the memory, and a call was sent back. */
  void lackedRoom() {
    lackedRoom = true;
  }

  /** What is being shed will never be served. */
  void writeOff() {
    behind = 0;
    flood = 0;
    rateBehindAQueue = 0;
  }

  /** Says whether the flow is overloaded, which it can find only at the end of a period. */
  boolean served(Served more, long nowNanos) {
    served += more.items;
    servedAgain += more.again;
    if (more.longestWaitNanos >= longestWaitNanos && more.items > more.again) {
      longestWaitNanos = more.longestWaitNanos;
      timeoutNanos = more.timeoutNanos;
    }
    long length = nowNanos - beganNanos;
    if (length < PERIOD_NANOS || served < FEWEST_SERVED) {
      return false;
    }
    boolean isOverloaded = judge((double) length);
    beganNanos = nowNanos;
    offered = 0;
    served = 0;
    servedAgain = 0;
    longestWaitNanos = 0;
    lackedRoom = false;
    return isOverloaded;
  }

  /** For callers with that timeout. */
  static long patienceNanos(long timeoutNanos) {
    return Math.clamp(
        timeoutNanos / TIMEOUTS_PER_PATIENCE, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
  }

  /** Whether callers with that timeout have the least patience that there is. */
  static boolean isHasty(long timeoutNanos) {
    return patienceNanos(timeoutNanos) == LEAST_PATIENCE_NANOS;
  }

  /** Items a nanosecond that were served of late. */
  double rate() {
    return rate;
  }

  /** The most that a period has served since the queue last was empty. */
  double rateBehindAQueue() {
    return Math.max(rateBehindAQueue, rate);
  }

  /** What part of the last period's offer that rate is. */
  double shareServed() {
    return shareServed;
  }

  private boolean judge(double length) {
    double servedRate = (double) served / length;
    double offeredRate = (double) offered / length;
    rate += (servedRate - rate) * (peakRate == 0 ? 1 : Math.min(length / RATE_MEMORY_NANOS, 1));
    shareServed = rate / Math.max(offeredRate, rate);
    peakRate = Math.max(rate, peakRate * Math.max(1 - length / PEAK_MEMORY_NANOS, 0));
    boolean isBacklog = servedAgain > served / 2;
    boolean stands = isBacklog || longestWaitNanos >= HARMLESS_WAIT_NANOS;
    rateBehindAQueue = stands ? Math.max(rateBehindAQueue, servedRate) : 0;
    // A stall is no sign that it is too slow.
    stoodNanos = stands ? stoodNanos + Math.min(length, 4.0 * PERIOD_NANOS) : 0;
    boolean mayPass = stoodNanos <= PASSES_WITHIN_NANOS;
    // An outage's backlog is no sign either, unless it lasts: overload too makes calls get lost.
    if (!stands || (isBacklog && mayPass)) {
      writeOff();
      return false;
    }
    double able = Math.max(peakRate, servedRate);
    double excessRate =
        !mayPass || offeredRate < servedRate
            ? offeredRate - servedRate
            : Math.max(offeredRate - able, 0)
                + WEIGHT_OF_A_SHORTFALL * (Math.min(offeredRate, able) - servedRate);
    double patience = (double) patienceNanos(timeoutNanos);
    behind = plus(behind, excessRate * length, able * patience);
    double mostFlood = able * (double) LEAST_PATIENCE_NANOS;
    flood = plus(flood, (offeredRate - able) * length, mostFlood);
    double longEnough = Math.min(patience, (double) timeoutNanos / 2) / (mayPass ? 2 : 1);
    // Calls that are sent back come again, and soon take all that the network's threads can do.
    return (behind >= able * patience && (double) longestWaitNanos >= longEnough)
        || (lackedRoom && flood >= mostFlood);
  }

  /** In items, since times at rates that vary would not add up to 0 over a stall and its burst. */
  private static double plus(double items, double more, double most) {
    return Math.clamp(items + Math.min(more, most / (FEWEST_PERIODS - 0.5)), 0, most);
  }
}
