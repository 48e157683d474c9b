package io.refloat.server.lifecycle;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.Environment;
import io.refloat.environment.Gaps;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's copy of the cluster's time. The coordinator's answers set it, and the monotonic
 * clock carries it on between them, however long they stay away. The wall clock gives only the
 * first guess, by which no shard is served.
 *
 * <p>Only time that the process has seen pass is counted. A long gap between two looks at the clock
 * may be a leap, and is left out until {@linkplain Witnesses others} bear it out. So a copy may be
 * behind, but never far ahead, and whoever hears of a later time can take it.
 *
 * <p>A smaller difference may be a clock that runs fast, here or on the coordinator. So the
 * coordinator moves this copy only as fast as sound clocks drift. The rest is for two witnesses to
 * decide, if there are two.
 */
public final class ServerClock {
  private static final Logger log = LoggerFactory.getLogger(ServerClock.class);

  /** A copy that is behind by no more than this was merely set by a slow answer. */
  private static final long USUAL_LAG_MICROS = 20_000;

  /** Enough for the coordinator's slewing, and for the drift of a sound clock on top of that. */
  private static final long DRIFT_DIVISOR = 600;

  /** Readers take no lock for this part of the tolerance after a look, so it counts of each gap. */
  private static final long UNLOCKED_DIVISOR = 64;

  /**
   * The running time is the monotonic clock plus an offset, but stands still while below the floor.
   * All of this changes at once, so that no reader has the time of a step without the step.
   */
  private record Setting(
      long offsetMicros,
      long floorMicros,
      TimeSteps steps,
      long agreedMicros,
      boolean told,
      long lookedMicros,
      long durableMicros) {
    Setting moved(long byMicros, long atMicros) {
      return new Setting(
          offsetMicros + byMicros, floorMicros, steps, agreedMicros, told, atMicros, durableMicros);
    }

    /** It stands still until the new offset has caught up. */
    Setting setBackTo(long offset) {
      return new Setting(offset, running(), steps, agreedMicros, told, lookedMicros, durableMicros);
    }

    Setting durableUpTo(long micros) {
      return new Setting(
          offsetMicros, floorMicros, steps, agreedMicros, told, lookedMicros, micros);
    }

    long runningAt(long monotonicMicros) {
      return Math.max(floorMicros, monotonicMicros + offsetMicros);
    }

    /** Of the last look, which is now for whoever has just looked. */
    long running() {
      return runningAt(lookedMicros);
    }
  }

  /** The coordinator's time was not followed. See {@code refused_at_micros} in the protocol. */
  private record Dispute(boolean wasAhead, long atMicros, long runningMicros) {}

  private final Environment environment;
  private final long toleranceMicros;
  private final long unrecordedMicros;
  private final AtomicLong gaps = new AtomicLong();
  private volatile Setting setting;
  private volatile List<Address> witnesses = List.of();
  private volatile List<Address> neighbours = List.of();

  private volatile boolean isOnlyMachine;

  /** Written under the lock. */
  private volatile long unwatchedMicros;

  /** The cluster has no other clock, so this one's wall clock must stand in for a witness. */
  private volatile boolean servesWithAnOpenGap;

  private volatile boolean marksFail;

  /** A running time that is not only this clock's word, and past which nothing expires. */
  private volatile long vouchedMicros;

  // Guarded by this.
  private final Gaps looks;
  private long lastSentNanos;
  private long lastAnswerMicros;
  private long toldNanos;
  private boolean wallIsOff;

  /** How far the coordinator may now move this copy by itself. */
  private long leewayMicros;

  private @Nullable Dispute dispute;

  /** Too few witnesses have answered to decide the dispute. */
  private boolean yields;

  public ServerClock(Environment environment, Timeouts timeouts) {
    this.environment = environment;
    toleranceMicros = micros(timeouts.clockSkew().toNanos());
    unrecordedMicros = micros(timeouts.clockCatchUp().toNanos());
    looks = new Gaps(timeouts);
    lastSentNanos = environment.nanos();
    long now = micros(lastSentNanos);
    setting = new Setting(environment.wallMicros() - now, 0, TimeSteps.NONE, 0, false, now, 0);
    environment
        .metrics()
        .gauge(
            "refloat_clock_skew_seconds",
            "How far this server's wall clock is ahead of the cluster's time.",
            () -> skewMicros() / 1e6);
  }

  /** Goes back only if most of the cluster's clocks have. */
  public ClusterInstant now() {
    return read(false);
  }

  /**
   * The time by which cells expire, for a request that has had it {@linkplain Witnesses#confirm
   * confirmed}. While the time cannot be marked, it stands still rather than pass the time from
   * which a cold start would go on.
   */
  public ClusterInstant expiry() {
    return read(true);
  }

  /**
   * The timestamp for a new cell. An open gap may yet be borne out, which would age a cell that was
   * stamped without it, so here it counts as far as the wall clock shows it.
   */
  public long stampMicros() {
    if (!servesWithAnOpenGap) {
      return now().micros();
    }
    synchronized (this) {
      long now = now().micros();
      servesWithAnOpenGap = unwatchedMicros > 0;
      return Math.clamp(environment.wallMicros(), now, now + unwatchedMicros);
    }
  }

  /** A time that has certainly passed. It stands still while no coordinator answers. */
  public ClusterInstant agreed() {
    Setting present = look();
    long expiry = held(present, present.running()) + present.steps().shiftMicros();
    return new ClusterInstant(Math.min(present.agreedMicros(), expiry), present.steps());
  }

  public TimeSteps steps() {
    return setting.steps();
  }

  /** The latest running time that is known to be recorded or marked, or 0. */
  public long durableMicros() {
    return setting.durableMicros();
  }

  /** Takes in a running time that has been marked in storage after so many cold starts. */
  public synchronized void marked(long coldStarts, long runningMicros) {
    if (coldStarts == steps().coldStarts()) {
      setting = setting.durableUpTo(Math.max(durableMicros(), runningMicros));
    }
  }

  /** Says whether the last try at marking the time in storage failed. */
  public void noteMarksFail(boolean fail) {
    marksFail = fail;
  }

  public synchronized ClockReport report() {
    Setting present = look();
    long shift = present.steps().shiftMicros();
    var report = ClockReport.newBuilder();
    if (dispute != null && dispute.wasAhead()) {
      report.setRefusedAtMicros(dispute.atMicros()).setRefusedAboveMicros(dispute.runningMicros());
    }
    return report
        .setClusterMicros(present.told() ? present.running() + shift : 0)
        .setSteps(present.steps().count())
        .setShiftMicros(shift)
        .setWallMicros(environment.wallMicros())
        .setUnwatchedMicros(unwatchedMicros)
        .setMadeAfterMicros(lastAnswerMicros)
        .build();
  }

  /**
   * Takes in the answer to a call that was sent at {@code sentNanos}. The coordinator read its time
   * somewhere between then and now, so this moves no further than it must to fit that. A slow
   * answer therefore does no harm.
   */
  public synchronized void adjust(long sentNanos, ClusterTime time) {
    Setting old = look();
    TimeSteps steps = TimeWire.decode(time.getSteps());
    if (time.getNowMicros() != 0) {
      lastAnswerMicros = time.getMonotonicMicros();
    }
    if (time.getNowMicros() == 0
        || sentNanos - lastSentNanos < 0
        || steps.count() < old.steps().count()) {
      return;
    }
    long received = old.lookedMicros();
    if (!old.told() && received - micros(sentNanos) > toleranceMicros) {
      return; // the wall clock would decide where in that long interval the time lies
    }
    lastSentNanos = sentNanos;
    long earned = micros(environment.nanos() - toldNanos) / DRIFT_DIVISOR;
    leewayMicros = Math.max(leewayMicros, Math.min(leewayMicros + earned, USUAL_LAG_MICROS));
    toldNanos = environment.nanos();
    long given = time.getNowMicros() - steps.shiftMicros();
    long least = given - received;
    // A copy that began ahead would be taken for the right one.
    long guess = Math.min(old.offsetMicros() - steps.shiftMicros(), least + USUAL_LAG_MICROS / 2);
    long expected = old.told() ? old.offsetMicros() : guess;
    long most = given - micros(sentNanos);
    long offset = Math.clamp(expected, least, most);
    // The coordinator catches up with what a call reports, so only a cold start leads far back.
    boolean isAnew = !old.told() || steps.coldStarts() != old.steps().coldStarts();
    dispute = null;
    if (isAnew || !mayDispute(offset - expected)) {
      leewayMicros = most - offset; // a slow answer may have left it behind by that much
    } else {
      offset = expected + followed(offset - expected, old, time);
      leewayMicros = Math.min(leewayMicros, Math.max(most - offset, USUAL_LAG_MICROS));
    }
    yields = false;
    boolean wasFarAhead = old.running() - (received + offset) > toleranceMicros;
    long floor = old.told() && !(isAnew && wasFarAhead) ? old.running() : 0;
    // A new coordinator knows of no agreed time at first, but what had passed has passed.
    boolean goesOn = steps.count() == old.steps().count();
    long agreed = Math.max(goesOn ? old.agreedMicros() : 0, time.getAgreedMicros());
    long durable = Math.max(isAnew ? 0 : old.durableMicros(), time.getRecordedRunningMicros());
    witnesses = time.getWitnessesList().stream().map(Address::parse).toList();
    neighbours = time.getNeighboursList().stream().map(Address::parse).toList();
    isOnlyMachine = time.getOnlyMachine();
    if (isAnew) {
      unwatchedMicros = 0;
      // Requests that were confirmed before the cold start may still be waiting to read.
      vouchedMicros = Math.min(vouchedMicros, given);
    } else {
      noteAdvance(offset - old.offsetMicros());
    }
    setting = new Setting(offset, floor, steps, agreed, true, received, durable);
    sayIfWallIsOff();
  }

  /**
   * Takes in a cluster's time that the coordinator says has passed, under so many steps.
   *
   * @param isBinding the end of a limit on age goes by it, so even a small lead must be taken
   */
  public synchronized void catchUp(long steps, long passedMicros, boolean isBinding) {
    if (passedMicros != 0 && steps == steps().count()) {
      long running = passedMicros - steps().shiftMicros();
      advanceTo(running, isBinding || witnesses.size() < 2 ? USUAL_LAG_MICROS : toleranceMicros);
      vouchedMicros = Math.max(vouchedMicros, Math.min(running, look().running()));
    }
  }

  /** Whether the other has a time, and has been through the same cold starts. */
  boolean sharesRunningTime(ClockReport other) {
    return other.getClusterMicros() != 0
        && TimeSteps.coldStartsIn(other.getSteps()) == steps().coldStarts();
  }

  /**
   * Takes in what witnesses have said. One is believed if it is far ahead, but a small lead may be
   * a clock that runs fast, and counts only if all have it.
   */
  synchronized void witnessed(List<ClockReport> reports) {
    LongSummaryStatistics times =
        reports.stream()
            .filter(this::sharesRunningTime)
            .mapToLong(ServerClock::runningMicrosOf)
            .summaryStatistics();
    if (times.getCount() > 0) {
      advanceTo(times.getMax(), toleranceMicros);
      advanceTo(times.getMin(), USUAL_LAG_MICROS);
    }
  }

  /**
   * Goes back if witnesses on two machines were both a little behind. Fewer decide nothing, and the
   * coordinator is then followed.
   *
   * @param sentNanos they read their clocks after this
   */
  synchronized void outvoted(List<ClockReport> reports, boolean areOfTwoMachines, long sentNanos) {
    yields = !areOfTwoMachines && dispute != null;
    if (areOfTwoMachines && reports.stream().allMatch(this::sharesRunningTime)) {
      long most =
          reports.stream().mapToLong(ServerClock::withGaps).max().orElseThrow() - micros(sentNanos);
      long lead = look().offsetMicros() - most;
      if (lead > USUAL_LAG_MICROS && lead <= toleranceMicros) {
        setting = setting.setBackTo(most);
      }
    }
  }

  /**
   * Counts as much of the gaps as the clock of some witness shows too. Does nothing if no witness
   * has answered, or if there have been more than so many gaps.
   *
   * @param areEnough to show that the rest was a leap. One machine is not, as it may have been
   *     suspended: this server would then bear witness to a time that it had merely copied
   */
  synchronized void settleGaps(long gapsBefore, List<ClockReport> reports, boolean areEnough) {
    long own = look().running() + unwatchedMicros;
    if (gaps.get() != gapsBefore || unwatchedMicros == 0 || reports.isEmpty()) {
      return;
    }
    long shown = reports.stream().mapToLong(ServerClock::withGaps).max().orElseThrow();
    advanceTo(Math.min(own, shown), 0);
    if (areEnough && hasOpenGap()) {
      log.warn(
          "This machine's monotonic clock has gained {} s that no witness bears out",
          unwatchedMicros / 1_000_000);
    }
    if (areEnough || !hasOpenGap()) {
      unwatchedMicros = 0;
    }
  }

  /** Those that confirm this copy. One that has an open gap may yet turn out to know better. */
  synchronized List<ClockReport> confirming(List<ClockReport> reports) {
    long latest = look().running() + toleranceMicros;
    return reports.stream().filter(it -> !hasOpenGap() && withGaps(it) <= latest).toList();
  }

  /** Says whether anybody has answered the last question about the time. */
  synchronized void noteAnswered(boolean isAnswered) {
    servesWithAnOpenGap = isOnlyMachine && !isAnswered && unwatchedMicros > 0;
  }

  /** A stamp without an open gap is wrong after a pause, and one with it after a leap. */
  boolean mayStamp() {
    return !hasOpenGap() || servesWithAnOpenGap;
  }

  /** Lets cells expire up to now, unless two witnesses outvote this clock. */
  synchronized void confirmed(List<ClockReport> reports) {
    long own = look().running();
    long shown =
        reports.stream().mapToLong(it -> withGaps(it) + USUAL_LAG_MICROS).max().orElse(own);
    vouchedMicros = Math.max(vouchedMicros, reports.size() < 2 ? own : Math.min(own, shown));
  }

  /**
   * What a witness would have said, if another machine's wall clock shows this copy's time, with
   * its gaps or without them, which settles them. A wrong clock would have to be wrong by just as
   * much as this one.
   *
   * @param sentNanos the clock was read between then and now
   */
  synchronized Optional<ClockReport> agreementWith(long wallMicros, long sentNanos) {
    ClockReport own = report();
    long slack = toleranceMicros / 8;
    long took = micros(environment.nanos() - sentNanos);
    long lead = wallMicros - own.getClusterMicros();
    Optional<ClockReport> word =
        LongStream.of(unwatchedMicros, 0)
            .filter(gap -> took <= toleranceMicros / 2)
            .filter(gap -> lead - gap <= slack && gap - lead <= slack + took)
            .mapToObj(gap -> own.toBuilder().setUnwatchedMicros(gap).build())
            .findFirst();
    settleGaps(gaps.get(), word.stream().toList(), true);
    return word;
  }

  /** Whether a witness may yet bear out a gap, and so age whatever is stamped now. */
  boolean hasOpenGap() {
    return unwatchedMicros > toleranceMicros;
  }

  /** How many gaps have been left out so far. */
  long gaps() {
    if (isLookDue(setting, micros(environment.nanos()))) {
      look();
    }
    return gaps.get();
  }

  /**
   * Whether it has a time, but a gap or a dispute to settle, or no coordinator to keep it right.
   */
  synchronized boolean needsWitnesses(Duration patience) {
    return look().told()
        && (unwatchedMicros > 0
            || dispute != null
            || environment.since(toldNanos).compareTo(patience) > 0);
  }

  List<Address> witnesses() {
    return witnesses;
  }

  List<Address> neighbours() {
    return neighbours;
  }

  /** Whether expiry is so far behind that a cell would show for longer than is promised. */
  boolean isExpiryOverdue() {
    Setting present = setting;
    return present.running() - held(present, present.running()) > 2 * toleranceMicros;
  }

  private boolean mayDispute(long byMicros) {
    return witnesses.size() >= 2 && !yields && Math.abs(byMicros) <= toleranceMicros;
  }

  /** How much this copy takes of a move that the coordinator's answer calls for. */
  private long followed(long byMicros, Setting old, ClusterTime time) {
    long shown = Math.clamp(byMicros, 0, unwatchedMicros); // by this machine's clock too
    long rest = byMicros - shown;
    if (Math.abs(rest) > leewayMicros + USUAL_LAG_MICROS) {
      dispute = new Dispute(rest > 0, time.getMonotonicMicros(), old.running() + unwatchedMicros);
      return shown;
    }
    long taken = Math.clamp(rest, -leewayMicros, leewayMicros);
    leewayMicros -= Math.abs(taken);
    return shown + taken;
  }

  private ClusterInstant read(boolean isForExpiry) {
    Setting present = setting;
    long now = micros(environment.nanos());
    if (isLookDue(present, now)) {
      present = look();
      now = present.lookedMicros();
    }
    long own = present.runningAt(now);
    long running = isForExpiry ? held(present, Math.min(own, vouchedMicros)) : own;
    return new ClusterInstant(running + present.steps().shiftMicros(), present.steps());
  }

  private long held(Setting given, long runningMicros) {
    return !marksFail || given.durableMicros() == 0
        ? runningMicros
        : Math.min(runningMicros, given.durableMicros() + unrecordedMicros);
  }

  private boolean isLookDue(Setting given, long nowMicros) {
    return nowMicros - given.lookedMicros() > toleranceMicros / UNLOCKED_DIVISOR;
  }

  private synchronized Setting look() {
    Setting old = setting;
    long now = micros(environment.nanos());
    long gap = now - old.lookedMicros();
    // Readers that took no lock may have seen the beginning of the gap pass.
    long leftOut =
        old.told() && looks.isGap(gap, witnesses.size() >= 2)
            ? gap - toleranceMicros / UNLOCKED_DIVISOR
            : 0;
    if (leftOut > 0) {
      unwatchedMicros += leftOut;
      gaps.incrementAndGet();
    }
    setting = old.moved(-leftOut, now);
    return setting;
  }

  /** Answers to the calls that it has sent by now would set it back again. */
  private void advanceTo(long runningMicros, long unlessWithinMicros) {
    Setting old = look();
    long by = runningMicros - old.lookedMicros() - old.offsetMicros();
    if (old.told() && by > unlessWithinMicros) {
      lastSentNanos = environment.nanos();
      noteAdvance(by);
      setting = old.moved(by, old.lookedMicros());
    }
  }

  private void noteAdvance(long byMicros) {
    unwatchedMicros = Math.max(unwatchedMicros - Math.max(byMicros, 0), 0);
  }

  private static long runningMicrosOf(ClockReport report) {
    return report.getClusterMicros() - report.getShiftMicros();
  }

  private static long withGaps(ClockReport report) {
    return runningMicrosOf(report) + report.getUnwatchedMicros();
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
