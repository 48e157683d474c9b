package io.refloat.server.life;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.Environment;
import io.refloat.environment.TimeSteps;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's copy of the cluster's time. The coordinator's answers set it, and the monotonic
 * clock carries it on between them, however long they stay away. The wall clock gives only the
 * first guess, by which no shard is served.
 */
public final class ServerClock {
  private static final Logger log = LoggerFactory.getLogger(ServerClock.class);

  /** A copy that is behind by no more than this was merely set by a slow answer. */
  private static final long USUAL_LAG_MICROS = 20_000;

  /**
   * The running time is the monotonic clock plus an offset, but stands still while below the floor.
   * All of this changes at once, so that no reader has the time of a step without the step.
   */
  private record Setting(
      long offsetMicros, long floorMicros, TimeSteps steps, long agreedMicros, boolean told) {}

  private final Environment environment;
  private final long toleranceMicros;
  private volatile Setting setting;
  private volatile long recordedRunningMicros;

  // Guarded by this.
  private long lastSentNanos;
  private boolean wallIsOff;

  public ServerClock(Environment environment, Duration tolerance) {
    this.environment = environment;
    toleranceMicros = tolerance.toNanos() / 1_000;
    lastSentNanos = environment.nanos();
    long offset = environment.wallMicros() - micros(lastSentNanos);
    setting = new Setting(offset, 0, TimeSteps.NONE, 0, false);
    environment
        .metrics()
        .gauge(
            "refloat_clock_skew_seconds",
            "How far this server's wall clock is ahead of the cluster's time.",
            () -> skewMicros() / 1e6);
  }

  /** Goes back only if most of the cluster's clocks have. */
  public ClusterInstant now() {
    return nowBy(setting);
  }

  /** A time that has certainly passed. It stands still while no coordinator answers. */
  public ClusterInstant agreed() {
    Setting present = setting;
    return new ClusterInstant(
        Math.min(present.agreedMicros(), nowBy(present).micros()), present.steps());
  }

  public TimeSteps steps() {
    return setting.steps();
  }

  /** The latest running time that a coordinator is known to have recorded, or 0. */
  public long recordedRunningMicros() {
    return recordedRunningMicros;
  }

  public ClockReport report() {
    Setting present = setting;
    return ClockReport.newBuilder()
        .setClusterMicros(present.told() ? nowBy(present).micros() : 0)
        .setSteps(present.steps().count())
        .setShiftMicros(present.steps().shiftMicros())
        .setWallMicros(environment.wallMicros())
        .build();
  }

  /**
   * Takes in the answer to a call that was sent at {@code sentNanos}. The coordinator read its time
   * somewhere between then and now, so this moves no further than it must to fit that. A slow
   * answer therefore does no harm.
   */
  public synchronized void adjust(long sentNanos, ClusterTime time) {
    Setting old = setting;
    TimeSteps steps = TimeWire.decode(time.getSteps());
    if (time.getNowMicros() == 0
        || sentNanos - lastSentNanos < 0
        || steps.count() < old.steps().count()) {
      return;
    }
    long received = micros(environment.nanos());
    if (!old.told() && received - micros(sentNanos) > toleranceMicros) {
      return; // the wall clock would decide where in that long interval the time lies
    }
    lastSentNanos = sentNanos;
    long given = time.getNowMicros() - steps.shiftMicros();
    long before = old.told() ? runningMicros(old) : 0;
    long expected = old.offsetMicros() - (old.told() ? 0 : steps.shiftMicros());
    long offset = Math.clamp(expected, given - received, given - micros(sentNanos));
    boolean wasFarAhead = before - (received + offset) > toleranceMicros;
    // A new coordinator knows of no agreed time at first, but what had passed has passed.
    boolean goesOn = !wasFarAhead && steps.count() == old.steps().count();
    long agreed = Math.max(goesOn ? old.agreedMicros() : 0, time.getAgreedMicros());
    setting = new Setting(offset, wasFarAhead ? 0 : before, steps, agreed, true);
    recordedRunningMicros = time.getRecordedRunningMicros();
    sayIfWallIsOff();
  }

  /**
   * Takes in a time that has passed, under so many steps. Only a process whose clocks stood still
   * is far behind that. Answers to the calls that it had sent by now would set it back again.
   */
  public synchronized void catchUp(long steps, long passedMicros) {
    Setting old = setting;
    long nanos = environment.nanos();
    long offset = passedMicros - old.steps().shiftMicros() - micros(nanos);
    if (passedMicros != 0
        && old.told()
        && steps == old.steps().count()
        && offset - old.offsetMicros() > USUAL_LAG_MICROS) {
      lastSentNanos = nanos;
      setting = new Setting(offset, old.floorMicros(), old.steps(), old.agreedMicros(), true);
    }
  }

  private ClusterInstant nowBy(Setting given) {
    return new ClusterInstant(runningMicros(given) + given.steps().shiftMicros(), given.steps());
  }

  private long runningMicros(Setting given) {
    return Math.max(given.floorMicros(), micros(environment.nanos()) + given.offsetMicros());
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
    return environment.wallMicros() - now().micros();
  }

  private static long micros(long nanos) {
    return Math.floorDiv(nanos, 1_000);
  }
}
