package io.refloat.server.scheduling;

import static io.refloat.server.scheduling.Arrears.HARMLESS_WAIT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.refloat.protocol.data.Advice;
import io.refloat.protocol.data.Refusal;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One spell of a flow's overload. A refusal costs nearly as much as a small request, so every reply
 * tells its client what share to send, as in RFC 7339. That share is steered so that work waits for
 * half as long as is allowed. An item that has waited longer all the same is refused. See
 * journal/decisions/shedding.md. For one thread at a time.
 */
final class Shedding {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(125);

  /** Nothing is shed once there has been no excess for so long. Advice lasts as long. */
  private static final long CALM_NANOS = SECONDS.toNanos(1);

  /** The calm may be the work of that advice alone, so for this long an excess is shed at once. */
  private static final long WARY_NANOS = SECONDS.toNanos(10);

  /** After a calm, only a load of so many times the peak is an excess. */
  private static final double MARGIN = 1.25;

  /** A queue that is too long or too short is put right within about this time. */
  private static final double CORRECTION_NANOS = (double) MILLISECONDS.toNanos(750);

  private static final double LEAST_WANTED = 0.01;
  private static final double NEARLY_ALL = 0.9;

  private static final double USUAL_MEMORY_NANOS = (double) SECONDS.toNanos(4);
  private static final double PEAK_MEMORY_NANOS = (double) SECONDS.toNanos(30);

  private static final Advice SEND_ALL = adviceOf(1, 0);

  final long beganNanos;
  private final long mostAllowedNanos;

  /** Gets that are answered at once are no part of an overload of writes. */
  private final Set<WorkKind> kindsThatWait = EnumSet.noneOf(WorkKind.class);

  private long allowedNanos;
  private double wanted;
  private Advice advice;
  private Refusal refusal;
  private long lastExcessNanos;
  private boolean isCalm;
  private long allShed;

  /** On a slow way all work waits so long, whatever the queue. */
  private long leastWaitNanos;

  // Items a nanosecond that are served.
  private double recentRate;
  private double usualRate;
  private double peakRate;

  /** What clients would send if they were not held back. */
  private double demandRate;

  // Of this period.
  private long periodBeganNanos;
  private long offered;
  private long served;
  private long late;
  private long turns;
  private double waitedNanos;

  /** A client tells what it has offered with its next call, and so tells it late from a backlog. */
  private boolean hearsOfThePast;

  /**
   * @param peakRate what the long queue that led to this has shown to be possible
   * @param share what part of the load {@code servedRate} is
   */
  Shedding(double servedRate, double peakRate, double share, long patienceNanos, long nowNanos) {
    beganNanos = nowNanos;
    periodBeganNanos = nowNanos;
    lastExcessNanos = nowNanos;
    mostAllowedNanos = Math.min(patienceNanos / 2, CALM_NANOS);
    allowedNanos = mostAllowedNanos;
    leastWaitNanos = mostAllowedNanos;
    recentRate = servedRate;
    usualRate = servedRate;
    this.peakRate = peakRate;
    wanted = Math.max(share, LEAST_WANTED);
    advice = adviceOf(wanted, allowedNanos);
    refusal = refusalFor(advice);
  }

  void offered(long items) {
    offered += items;
  }

  void served(int items) {
    served += items;
  }

  long shedInAll() {
    return allShed;
  }

  boolean isCalm() {
    return isCalm;
  }

  Advice adviceOn(WorkKind kind) {
    return !isCalm && kindsThatWait.contains(kind) ? advice : SEND_ALL;
  }

  /** Null for an item that may go on. It is asked at the door, and again at the item's turn. */
  @Nullable Refusal refusalAfter(WorkKind kind, long waited, boolean isItsTurn, long nowNanos) {
    hearsOfThePast |= waited > nowNanos - beganNanos;
    leastWaitNanos = Math.min(leastWaitNanos, waited);
    boolean isLate = waited > allowedNanos;
    if (isLate) {
      late++;
      kindsThatWait.add(kind);
    }
    if (isLate || (isItsTurn && kindsThatWait.contains(kind))) {
      turns++;
      waitedNanos += (double) Math.min(waited, allowedNanos);
    }
    if (!isLate || isCalm) {
      return null;
    }
    allShed++;
    return refusal;
  }

  /** Takes in that time has passed. */
  boolean isOverAt(long nowNanos) {
    long length = nowNanos - periodBeganNanos;
    if (length >= PERIOD_NANOS) {
      steer((double) length);
      periodBeganNanos = nowNanos;
      offered = 0;
      served = 0;
      late = 0;
      turns = 0;
      waitedNanos = 0;
      hearsOfThePast = false;
    }
    isCalm = nowNanos - lastExcessNanos > CALM_NANOS + PERIOD_NANOS;
    return nowNanos - lastExcessNanos > WARY_NANOS;
  }

  private void steer(double length) {
    double servedRate = (double) served / length;
    double offeredRate = (double) offered / length;
    recentRate += (servedRate - recentRate) / 8;
    usualRate += (servedRate - usualRate) * Math.min(length / USUAL_MEMORY_NANOS, 1);
    peakRate = Math.max(recentRate, peakRate * Math.max(1 - length / PEAK_MEMORY_NANOS, 0));
    demandRate += (offeredRate / (isCalm ? 1 : wanted) - demandRate) / 3;
    // A load that it could lately carry is no excess, even if some of it is being shed.
    boolean isExcess =
        isCalm
            ? late > 0 && demandRate > MARGIN * peakRate
            : (late > 0 || wanted < NEARLY_ALL) && offeredRate / wanted > usualRate;
    if (isExcess) {
      lastExcessNanos = periodBeganNanos + PERIOD_NANOS;
    }
    wanted = Math.clamp(nextShare(offeredRate), LEAST_WANTED, 1);
    allowedNanos = nextAllowance();
    advice = adviceOf(wanted, allowedNanos);
    refusal = refusalFor(advice);
  }

  private double nextShare(double offeredRate) {
    if (isCalm) {
      return demandRate > peakRate ? peakRate / demandRate : 1;
    }
    if (hearsOfThePast) {
      return wanted;
    }
    double wait = waitedNanos / (double) Math.max(turns, 1);
    double spare = (double) allowedNanos / 2 - wait;
    // What gets done shows what it can do only while work waits.
    double able = spare < 0 ? recentRate : Math.max(usualRate, recentRate);
    double wish = able * StrictMath.exp(spare / CORRECTION_NANOS);
    double step = offered == 0 ? 2 : Math.clamp(wish / offeredRate, 0.25, 16);
    // Half of the way, since clients follow a period late.
    return wanted * Math.sqrt(step);
  }

  /** A longer queue makes larger batches, so a short wait must not be bought with throughput. */
  private long nextAllowance() {
    boolean isTooStrict = wanted < 1 && recentRate < NEARLY_ALL * peakRate;
    // A fall that outruns the queue has work refused that was parsed already.
    long shorter = hearsOfThePast ? allowedNanos * 3 / 4 : allowedNanos * 9 / 10;
    long next = isCalm ? mostAllowedNanos / 2 : isTooStrict ? allowedNanos * 2 : shorter;
    return Math.min(Math.max(next, HARMLESS_WAIT_NANOS + 2 * leastWaitNanos), mostAllowedNanos);
  }

  /** Clients send a little of what is late, or an allowance that is too short would never show. */
  private static Advice adviceOf(double wanted, long allowedNanos) {
    return Advice.newBuilder()
        .setWantedPerMille((int) Math.round(1_000 * wanted))
        .setFutileAfterMillis((int) NANOSECONDS.toMillis(2 * allowedNanos))
        .setLastsMillis((int) NANOSECONDS.toMillis(CALM_NANOS))
        .build();
  }

  private static Refusal refusalFor(Advice advice) {
    return Refusal.newBuilder()
        .setReason(Refusal.Reason.OVERLOADED)
        .setMessage("the server is offered more than it can do")
        .setRetryAfterMillis(advice.getLastsMillis())
        .setShed(true)
        .setWantedPerMille(advice.getWantedPerMille())
        .build();
  }
}
