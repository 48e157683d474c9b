package io.refloat.server.scheduling;

import static io.refloat.server.scheduling.Arrears.HARMLESS_WAIT_NANOS;
import static io.refloat.server.scheduling.Arrears.PERIOD_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.refloat.protocol.data.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One spell of a flow's overload. An item that has waited longer than is allowed is refused, as in
 * CoDel, so the queue stays short but is never empty. A refusal costs nearly as much as a small
 * request, so each also tells its client what share to send, as in RFC 7339. For one thread at a
 * time.
 */
final class Shedding {
  /**
   * Nothing is shed once there has been no excess for so long. A refusal's advice lasts as long.
   */
  private static final long CALM_NANOS = SECONDS.toNanos(1);

  /** The calm may be the work of that advice alone, so for this long an excess is shed at once. */
  private static final long WARY_NANOS = SECONDS.toNanos(10);

  /** Clients are asked for a little more than gets done, so that more speed would show. */
  private static final double MARGIN = 1.25;

  private static final double LEAST_WANTED = 0.01;

  /** If less than this part of the usual gets done, shedding is taking work that had room. */
  private static final double LEAST_OF_THE_USUAL = 0.9;

  private static final double USUAL_MEMORY_NANOS = (double) SECONDS.toNanos(4);

  /** A load that it could lately carry is no excess, even if some of it is being shed. */
  private static final double BEST_MEMORY_NANOS = (double) SECONDS.toNanos(60);

  final long beganNanos;
  private final long mostAllowedNanos;

  private long allowedNanos = HARMLESS_WAIT_NANOS;
  private double wanted = 1;
  private Refusal refusal = refusalFor(wanted);
  private long lastExcessNanos;
  private boolean isCalm;
  private long allShed;

  // Items a nanosecond that are served.
  private double bestRate;
  private double usualRate;
  private double recentRate;

  /** What clients would send if they were not held back. */
  private double demandRate;

  // Of this period.
  private long periodBeganNanos;
  private long offered;
  private long served;
  private long late;
  private long shed;

  Shedding(double servedRate, long patienceNanos, long nowNanos) {
    beganNanos = nowNanos;
    periodBeganNanos = nowNanos;
    lastExcessNanos = nowNanos;
    mostAllowedNanos = Math.min(patienceNanos / 2, CALM_NANOS);
    bestRate = servedRate;
    usualRate = servedRate;
    recentRate = servedRate;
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

  /** Null for an item that may go on. */
  @Nullable Refusal refusalAfter(long waitedNanos) {
    if (waitedNanos <= allowedNanos) {
      return null;
    }
    late++;
    if (isCalm) {
      return null;
    }
    shed++;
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
      shed = 0;
    }
    isCalm = nowNanos - lastExcessNanos > CALM_NANOS + PERIOD_NANOS;
    return nowNanos - lastExcessNanos > WARY_NANOS;
  }

  private void steer(double length) {
    double servedRate = (double) served / length;
    double offeredRate = (double) offered / length;
    recentRate += (servedRate - recentRate) / 3;
    usualRate += (servedRate - usualRate) * Math.min(length / USUAL_MEMORY_NANOS, 1);
    bestRate = Math.max(usualRate, bestRate * Math.max(1 - length / BEST_MEMORY_NANOS, 0));
    demandRate += (offeredRate / (isCalm ? 1 : wanted) - demandRate) / 2;
    boolean isExcess =
        isCalm
            ? late > 0 && demandRate > MARGIN * bestRate
            : (late > 0 || wanted < LEAST_OF_THE_USUAL) && offeredRate / wanted > bestRate;
    if (isExcess) {
      lastExcessNanos = periodBeganNanos + PERIOD_NANOS;
    }
    // On a slow way all work waits, whatever the queue. A short wait must not be bought with it.
    boolean isTooStrict = shed > 0 && recentRate < LEAST_OF_THE_USUAL * usualRate;
    allowedNanos =
        Math.clamp(
            isTooStrict ? allowedNanos * 2 : allowedNanos * 23 / 25,
            HARMLESS_WAIT_NANOS,
            mostAllowedNanos);
    double step = offered == 0 ? 2 : MARGIN * Math.max(usualRate, recentRate) / offeredRate;
    // Half of the way, since clients follow a period late.
    wanted = Math.clamp(wanted * Math.sqrt(Math.clamp(step, 0.25, 4)), LEAST_WANTED, 1);
    refusal = refusalFor(wanted);
  }

  private static Refusal refusalFor(double wanted) {
    return Refusal.newBuilder()
        .setReason(Refusal.Reason.OVERLOADED)
        .setMessage("the server is offered more than it can do")
        .setRetryAfterMillis((int) NANOSECONDS.toMillis(CALM_NANOS))
        .setShed(true)
        .setWantedPerMille((int) Math.round(1_000 * wanted))
        .build();
  }
}
