package io.refloat.server.life;

import io.refloat.environment.Environment;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's copy of the cluster's time. The coordinator's answers set it, and the monotonic
 * clock carries it on between them, however long they stay away. The wall clock gives only the
 * first guess, so nothing that it does later changes a timestamp or a read.
 */
public final class ServerClock {
  private static final Logger log = LoggerFactory.getLogger(ServerClock.class);

  /** The time is the monotonic clock plus an offset, but stands still while below the floor. */
  private record Setting(long offsetMicros, long floorMicros, boolean told) {}

  private final Environment environment;
  private final long toleranceMicros;
  private volatile Setting setting;
  private volatile long agreedMicros;

  // Guarded by this.
  private long lastSentNanos;
  private boolean wallIsOff;

  public ServerClock(Environment environment, Duration tolerance) {
    this.environment = environment;
    toleranceMicros = tolerance.toNanos() / 1_000;
    lastSentNanos = environment.nanos();
    setting = new Setting(environment.wallMicros() - micros(lastSentNanos), 0, false);
    environment
        .metrics()
        .gauge(
            "refloat_clock_skew_seconds",
            "How far this server's wall clock is ahead of the cluster's time.",
            () -> skewMicros() / 1e6);
  }

  /** Goes back only if most of the cluster's clocks have. */
  public long nowMicros() {
    Setting now = setting;
    return Math.max(now.floorMicros(), micros(environment.nanos()) + now.offsetMicros());
  }

  /** A time that has certainly passed. It stands still while no coordinator answers. */
  public long agreedMicros() {
    return Math.min(agreedMicros, nowMicros());
  }

  /** Whether the time is the cluster's. Until then it is fit for timestamps, but not for expiry. */
  public boolean isConfirmed() {
    return setting.told();
  }

  public ClockReport report() {
    return ClockReport.newBuilder()
        .setClusterMicros(setting.told() ? nowMicros() : 0)
        .setWallMicros(environment.wallMicros())
        .build();
  }

  /**
   * Takes in the answer to a call that was sent at {@code sentNanos}. The coordinator read its time
   * somewhere between then and now, so this moves no further than it must to fit that. A slow
   * answer therefore does no harm.
   */
  public synchronized void adjust(long sentNanos, ClusterTime time) {
    boolean told = time.getNowMicros() != 0;
    long given = told || setting.told() ? time.getNowMicros() : time.getProvisionalMicros();
    if (given == 0 || sentNanos - lastSentNanos < 0) {
      return;
    }
    lastSentNanos = sentNanos;
    long before = nowMicros();
    long received = micros(environment.nanos());
    long offset = Math.clamp(setting.offsetMicros(), given - received, given - micros(sentNanos));
    boolean wasFarAhead = before - (received + offset) > toleranceMicros;
    setting = new Setting(offset, wasFarAhead ? 0 : before, told);
    // A new coordinator knows of no agreed time at first, but what had passed has passed.
    agreedMicros = Math.max(wasFarAhead ? 0 : agreedMicros, time.getAgreedMicros());
    if (told) {
      sayIfWallIsOff();
    }
  }

  private void sayIfWallIsOff() {
    long skew = skewMicros();
    boolean off = Math.abs(skew) > toleranceMicros;
    if (off && !wallIsOff) {
      log.warn(
          "This machine's wall clock is {} s {} the cluster's time, which is used instead",
          Math.abs(skew) / 1_000_000,
          skew > 0 ? "ahead of" : "behind");
    } else if (wallIsOff && !off) {
      log.info("This machine's wall clock agrees with the cluster's time again");
    }
    wallIsOff = off;
  }

  private long skewMicros() {
    return environment.wallMicros() - nowMicros();
  }

  private static long micros(long nanos) {
    return Math.floorDiv(nanos, 1_000);
  }
}
