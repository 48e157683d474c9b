package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import io.refloat.protocol.UsageTally;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.usage.FlowUsage;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One caller's work on one table, among which a server is shared out. Thread-safe. */
public final class Flow {
  /** What a flow has used counts half as much after this long. */
  private static final double HALF_LIFE_NANOS = (double) Duration.ofMillis(250).toNanos();

  private static final double FADE_EVERY_NANOS = HALF_LIFE_NANOS / 16;

  final Caller caller;
  final long table;

  /** Tells it from other flows in the memory budget. */
  final long number;

  /** What is an overload for callers with short timeouts is a passing queue for the others. */
  final OverloadWatch ofTheHasty;

  final OverloadWatch ofThePatient;
  final BulkPace.Standing pace = new BulkPace.Standing();
  final FairQueue.Line forProcessors = new FairQueue.Line(this);
  final FairQueue.Line forStorage = new FairQueue.Line(this);

  /** How many lines of its caller's flows have work waiting. They divide one share. */
  final AtomicInteger callersWaitingLines;

  /** Of its admitted calls. Changed only under the lock of {@link RequestRoom}. */
  volatile long heldBytes;

  private final long bornNanos;

  // Guarded by this.
  private double used;
  private long fadedNanos;
  private UsageTally unreported = new UsageTally();
  private long reportedNanos;

  /**
   * @param epochNanos the same for all flows of a server
   */
  Flow(
      Caller caller,
      long table,
      long number,
      AtomicInteger callersWaitingLines,
      Environment environment,
      long epochNanos) {
    this.caller = caller;
    this.table = table;
    this.number = number;
    this.callersWaitingLines = callersWaitingLines;
    bornNanos = epochNanos;
    fadedNanos = environment.nanos();
    reportedNanos = fadedNanos;
    ofTheHasty = new OverloadWatch(this, fadedNanos);
    ofThePatient = new OverloadWatch(this, fadedNanos);
  }

  /** Counts a {@link Cost} against its turns to come. */
  public void charge(long cost, long nowNanos) {
    charge(cost, 0, nowNanos);
  }

  /** The same for work that has examined cells. */
  public synchronized void charge(long cost, long cellsExamined, long nowNanos) {
    fade(nowNanos);
    used += (double) cost;
    unreported.addWork(cost, cellsExamined);
  }

  /**
   * @param latencyNanos of each that was served, or below zero if that is not to count
   */
  synchronized void noteAnswers(int served, int refused, long bytesWritten, long latencyNanos) {
    unreported.addAnswers(served, refused, bytesWritten);
    if (latencyNanos >= 0) {
      unreported.addLatency(served, latencyNanos, mindsWaiting());
    }
  }

  /** For one that {@link #noteAnswers} counts as refused. */
  synchronized void noteRefusal(Refusal refusal) {
    if (mindsWaiting() && isForOverload(refusal)) {
      unreported.addTurnedAway(1);
    }
  }

  /** Others with that reason only ask for the request to be made again. */
  private static boolean isForOverload(Refusal refusal) {
    return refusal.getReason() == Refusal.Reason.OVERLOADED
        && refusal.getRetryAfterMillis() > 0
        && refusal.getLimit() == Refusal.Limit.NO_LIMIT
        && !refusal.getAskCaller();
  }

  /** How long its work now waits for its turn here. */
  long queueNanos() {
    return Math.max(forProcessors.waitNanos(), forStorage.waitNanos());
  }

  boolean mindsWaiting() {
    return caller.priority() != Caller.Priority.LOW;
  }

  /** Null if there is nothing to report. */
  synchronized UsageLedger.@Nullable Unreported unreported(long nowNanos) {
    if (unreported.isEmpty()) {
      reportedNanos = nowNanos;
      return null;
    }
    return new UsageLedger.Unreported(
        this, unreported.cost(), unreported.slow(), nowNanos - reportedNanos);
  }

  synchronized FlowUsage takeUsage(long nowNanos) {
    var usage =
        FlowUsage.newBuilder()
            .setCaller(caller.name())
            .setTableId(table)
            .setMillis(UsageLedger.millis(nowNanos - reportedNanos))
            .setCounts(unreported.toWire());
    unreported = new UsageTally();
    reportedNanos = nowNanos;
    return usage.build();
  }

  /**
   * The flow with the lowest goes next. It is the logarithm of what it has used of late, plus the
   * half-lives since the server began. So ranks that were taken at different times can be compared,
   * and whoever waits comes first in the end.
   */
  synchronized double rank(long nowNanos) {
    fade(nowNanos);
    double weighed =
        (used + Cost.ITEM) * caller.priority().surcharge * Math.max(callersWaitingLines.get(), 1);
    return StrictMath.log(weighed) / StrictMath.log(2)
        + (double) (fadedNanos - bornNanos) / HALF_LIFE_NANOS;
  }

  synchronized boolean isUnusedSince(long nanos) {
    return heldBytes == 0 && fadedNanos - nanos < 0;
  }

  private void fade(long nowNanos) {
    double passed = (double) (nowNanos - fadedNanos);
    if (passed >= FADE_EVERY_NANOS) {
      used *= StrictMath.pow(0.5, passed / HALF_LIFE_NANOS);
      fadedNanos = nowNanos;
    }
  }

  @Override
  public String toString() {
    return caller + " on table " + table;
  }
}
