package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.protocol.files.NodeHeartbeatReply;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * When a file node reports its lengths, and whether the catalog is late to record them. One thread
 * sends the heartbeats, and any may ask.
 */
final class ReportTiming {
  /** A heartbeat may always take this share of the gap between two reports. */
  private static final int PATIENCES_IN_A_GAP = 3;

  /** Where every call takes long, keepers would be no quicker, and would only add to the load. */
  private static final int PATIENCE_TIMES_THE_USUAL = 4;

  private static final int CALLS_AVERAGED = 8;

  private final Environment environment;
  private final Duration longestGap;
  private Duration untilReport;
  private volatile long nextCallNanos;
  private volatile Duration gap;
  private volatile long usualNanos;
  private volatile OptionalLong callingSinceNanos = OptionalLong.empty();
  private volatile boolean wasLate = true;

  ReportTiming(Environment environment, Duration longestGap) {
    this.environment = environment;
    this.longestGap = longestGap;
    this.untilReport = longestGap;
    this.gap = longestGap;
  }

  void calling() {
    callingSinceNanos = OptionalLong.of(environment.nanos());
  }

  void answered(NodeHeartbeatReply reply) {
    long took = Math.min(waitedNanos(), patienceNanos());
    long usual = usualNanos;
    usualNanos = usual + (took - usual) / CALLS_AVERAGED;
    gap = atMost(longestGap, reply.getReportGapMillis());
    untilReport = atMost(gap, reply.getNextReportMillis());
    wasLate = reply.getRecordingLate();
    callingSinceNanos = OptionalLong.empty();
  }

  void failed() {
    untilReport = longestGap;
    wasLate = true;
    callingSinceNanos = OptionalLong.empty();
  }

  /** Sleeps until the next heartbeat, which passes over one record if there is no news for it. */
  void rest(BooleanSupplier takeNews) throws InterruptedException {
    if (wasLate && environment.isStarved()) {
      sleep(longestGap.multipliedBy(2)); // the keepers are told meanwhile, as often as ever
      return;
    }
    sleep(untilReport);
    if (!takeNews.getAsBoolean() && untilReport.plus(gap).compareTo(longestGap) <= 0) {
      sleep(gap);
      var _ = takeNews.getAsBoolean();
    }
  }

  boolean isCatalogLate() {
    return wasLate || waitedNanos() >= patienceNanos();
  }

  /** Until the next heartbeat could be late, or for one gap if one is. */
  Duration untilNextLook() {
    long untilCall = Math.clamp(nextCallNanos - environment.nanos(), 0, gap.toNanos());
    return isCatalogLate()
        ? gap
        : Duration.ofNanos(Math.max(untilCall + patienceNanos() - waitedNanos(), 0));
  }

  private void sleep(Duration time) throws InterruptedException {
    nextCallNanos = environment.nanos() + time.toNanos();
    environment.sleep(time);
  }

  private long waitedNanos() {
    long now = environment.nanos();
    return now - callingSinceNanos.orElse(now);
  }

  private long patienceNanos() {
    return Math.clamp(
        PATIENCE_TIMES_THE_USUAL * usualNanos,
        gap.toNanos() / PATIENCES_IN_A_GAP,
        longestGap.toNanos());
  }

  /** A leader of an older build leaves {@code millis} at 0. */
  private static Duration atMost(Duration most, int millis) {
    return millis > 0 && millis < most.toMillis() ? Duration.ofMillis(millis) : most;
  }
}
