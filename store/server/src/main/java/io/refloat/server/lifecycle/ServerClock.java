package io.refloat.server.lifecycle;

import com.google.common.math.LongMath;
import io.refloat.environment.ClusterInstant;
import io.refloat.environment.Environment;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.Anchor;
import io.refloat.environment.clock.AnchoredClock;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.CarriedTime;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.LocalClock;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.clock.Clocks;
import io.refloat.protocol.control.ClockAnchor;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time, as this server stamps and expires cells by it. The coordinator tells it the
 * steps and its first anchor, and {@link Witnesses} keep that anchor right. Until then it shows the
 * wall clock, by which no shard is served.
 */
public final class ServerClock {
  private static final Logger log = LoggerFactory.getLogger(ServerClock.class);

  /** A running time that is not only this clock's word. */
  private record Confirmed(long coldStarts, long runningMicros) {}

  private final Environment environment;
  private final ClockLimits limits;
  private final long process;
  private final AnchoredClock anchored;
  private volatile Confirmed confirmed = new Confirmed(0, 0);
  private volatile boolean isOnlyMachine;
  private volatile boolean isInDoubt;
  private volatile long toldAt;
  private volatile long durableMicros;

  /** How far the wall clock was ahead when a client's clock bore it out, or 0. */
  private volatile long borneOutMicros;

  /** The same when most of the machines that answered had that wall time too, or 0. */
  private volatile long sharedMicros;

  private volatile Clocks coordinatorsClocks = Clocks.getDefaultInstance();

  // Guarded by this.
  private long agreedMicros;
  private boolean wallIsOff;

  public ServerClock(Environment environment, String machine, Timeouts timeouts) {
    this.environment = environment;
    limits = ClockLimits.of(timeouts);
    var clocks = new ProcessClocks(environment);
    process = clocks.process();
    anchored = new AnchoredClock(clocks, machine, limits, TimeSteps.NONE);
    environment
        .metrics()
        .gauge(
            "refloat_clock_skew_seconds",
            "How far this server's wall clock is ahead of the cluster's time.",
            () -> skewMicros() / 1e6);
  }

  /** Never behind {@link #expiry}. It goes back if this clock is found ahead, or at a step. */
  public ClusterInstant now() {
    LocalClock.State now = anchored.now();
    return instant(now, Math.max(now.running(), confirmedIn(now)));
  }

  /** The latest time that another machine has confirmed, and no client disputes. */
  public ClusterInstant confirmed() {
    long gain = anchored.gain().unrecorded();
    LocalClock.State now = anchored.now();
    return instant(now, confirmedIn(now) - gain);
  }

  /**
   * The time by which cells expire. It runs past the confirmed one only as far as clocks may differ
   * and still agree.
   */
  public ClusterInstant expiry() {
    long gain = anchored.gain().unrecorded();
    LocalClock.State now = anchored.now();
    long last = confirmedIn(now);
    long leeway = confirmed.coldStarts() == now.steps().coldStarts() ? limits.agreement() : 0;
    return instant(now, Math.clamp(now.running(), last, last + leeway) - gain);
  }

  /** Whether {@link #expiry} is near what this clock shows, gaps included. */
  public boolean isExpiryCurrent() {
    return now().micros() + anchored.now().missed() - expiry().micros() <= limits.skew();
  }

  /**
   * The timestamp for a new cell. A gap may yet be borne out, which would age a cell that was
   * stamped without it. So where one is no bar to stamping, it counts as far as the wall clock
   * shows it. A wall clock that is {@linkplain #compareWith borne out} gives the stamp itself, if
   * it is {@linkplain #countWallClocks shared}.
   */
  public long stampMicros() {
    if (isWallBorneOut() && isWallShared()) {
      return environment.wallMicros();
    }
    LocalClock.State now = anchored.now();
    long seen = instant(now, Math.max(now.running(), confirmedIn(now))).micros();
    return now.missed() == 0 || !mayStamp(now)
        ? seen
        : Math.clamp(environment.wallMicros(), seen, seen + now.missed());
  }

  /** A time that has certainly passed. It stands still while no coordinator answers. */
  public synchronized ClusterInstant agreed() {
    ClusterInstant expiry = expiry();
    return new ClusterInstant(Math.min(agreedMicros, expiry.micros()), expiry.steps());
  }

  /** How much of a time that has just passed cannot have been a leap. */
  public long watchedMicrosOf(Duration passed) {
    LocalClock.State now = anchored.now();
    return Math.min(ClockLimits.micros(passed), now.monotonic() - now.evenSince());
  }

  public TimeSteps steps() {
    return anchored.steps();
  }

  /** The latest running time that is known to be recorded or marked, or 0. */
  public long durableMicros() {
    return durableMicros;
  }

  /** Takes in a running time that has been marked in storage after so many cold starts. */
  public synchronized void marked(long coldStarts, long runningMicros) {
    if (coldStarts == steps().coldStarts()) {
      durableMicros = Math.max(durableMicros, runningMicros);
    }
  }

  /** Under the lock, so that the gain goes with the steps. */
  public synchronized ClockReport report() {
    Clocks after = coordinatorsClocks;
    ClockReading own = anchored.ownReading();
    return TimeWire.encode(own).toBuilder()
        .addAllAnchors(anchorsForANewCoordinator(own))
        .setMadeAfter(after)
        .setGainMicros(anchored.gain().unrecorded())
        .setWallIsBorneOut(isWallBorneOut())
        .build();
  }

  /** With them it need not take this clock's word. They go with the steps of {@code own}. */
  private List<ClockAnchor> anchorsForANewCoordinator(ClockReading own) {
    ClockReading.OwnAnchor anchor = own.own();
    if (anchor == null || own.clocks().monotonic() - toldAt <= limits.gap()) {
      return List.of();
    }
    List<ClockAnchor> held =
        anchored.anchors().stream().filter(Anchor::isStorage).map(TimeWire::encode).toList();
    return anchor.coldStarts() == steps().coldStarts() ? held : List.of();
  }

  /** Takes in a coordinator's answer, however late. False if it was of no use. */
  public synchronized boolean adjust(ClusterTime time) {
    TimeSteps steps = TimeWire.decode(time.getSteps());
    LocalClock.State old = anchored.now();
    if (!time.hasSteps() || steps.count() < old.steps().count()) {
      return false;
    }
    coordinatorsClocks = time.getClock().getClocks();
    List<Anchor> anchors = time.getAnchorsList().stream().map(TimeWire::decode).toList();
    Anchor own = anchors.stream().filter(it -> it.process() == process).findFirst().orElse(null);
    if (!anchored.adopt(steps, own)) {
      return false;
    }
    anchors.stream().filter(it -> it.process() != process).forEach(anchored::hold);
    toldAt = old.monotonic();
    isInDoubt = time.getInDoubt();
    isOnlyMachine = time.getOnlyMachine();
    anchored.setOnlyMachine(isOnlyMachine);
    if (steps.coldStarts() != old.steps().coldStarts()) {
      durableMicros = 0;
    }
    durableMicros = Math.max(durableMicros, time.getRecordedRunningMicros());
    // A new coordinator knows of no agreed time at first, but what had passed has passed.
    boolean goesOn = steps.count() == old.steps().count();
    agreedMicros = Math.max(goesOn ? agreedMicros : 0, time.getAgreedMicros());
    sayIfWallIsOff();
    return true;
  }

  public AnchoredClock anchored() {
    return anchored;
  }

  /**
   * Takes in the {@link CarriedTime} of a client on another machine. Stamps that are ahead of the
   * cluster's time expire nothing early, so they need not wait for a step. While that time is in
   * doubt, no clock has carried it, and the client's wall clock will do.
   *
   * @return whether it bears out this wall clock, and those of other machines must be counted
   */
  boolean compareWith(long seenMicros, long elapsedMicros, long wallMicros) {
    long now = now().micros();
    long ahead = environment.wallMicros() - now;
    boolean isCarried =
        seenMicros <= now + limits.skew()
            && seenMicros >= now - CarriedTime.memory(limits)
            && CarriedTime.bearsOut(
                LongMath.saturatedAdd(seenMicros - now, elapsedMicros), ahead, limits);
    boolean isSeconded =
        isInDoubt
            && CarriedTime.bearsOut(LongMath.saturatedSubtract(wallMicros, now), ahead, limits);
    if (ahead > limits.skew() && (isCarried || isSeconded)) {
      borneOutMicros = ahead;
      return !isWallShared();
    }
    return false;
  }

  /** Takes in all the clocks that have answered. A client's word alone must move no timestamp. */
  void countWallClocks(List<ClockReading> readings) {
    ClockReading own = anchored.ownReading();
    var agrees = new HashMap<String, Boolean>();
    readings.stream()
        .filter(it -> it.clocks().wall() != 0)
        .forEach(it -> agrees.put(it.machine(), !belies(it)));
    agrees.put(own.machine(), true);
    sharedMicros =
        2 * Collections.frequency(agrees.values(), true) > agrees.size() ? skewMicros() : 0;
  }

  /**
   * One that differs may have been silent when they were counted, so they must be counted again.
   */
  void noteWallClock(ClockReading reading) {
    if (sharedMicros != 0 && belies(reading)) {
      sharedMicros = 0;
    }
  }

  private boolean belies(ClockReading reading) {
    long own = environment.wallMicros() - ProcessClocks.monotonicMicros(environment);
    return reading.clocks().wall() != 0
        && !reading.wallOffset().isNear(Bounds.exactly(own), limits.skew());
  }

  private boolean isWallShared() {
    return CarriedTime.bearsOut(sharedMicros, skewMicros(), limits);
  }

  /** Until that clock is set again, or the cluster's time catches up. */
  private boolean isWallBorneOut() {
    if (borneOutMicros != 0 && !CarriedTime.bearsOut(borneOutMicros, skewMicros(), limits)) {
      borneOutMicros = 0;
    }
    return borneOutMicros != 0;
  }

  /** Lets cells expire up to a time that was decided, as an offset, after so many cold starts. */
  synchronized void confirm(long coldStarts, Bounds decided) {
    LocalClock.State now = anchored.now();
    if (coldStarts == now.steps().coldStarts()) {
      confirmUpTo(now, Math.min(now.running(), now.monotonic() + decided.most() + limits.drift()));
    }
  }

  boolean isFreshlyConfirmed(LocalClock.State now) {
    return now.isAnchored()
        && now.missed() == 0
        && confirmed.coldStarts() == now.steps().coldStarts()
        && now.running() - confirmedIn(now) <= limits.period() + limits.drift();
  }

  boolean isOnlyMachine() {
    return isOnlyMachine;
  }

  /** A cluster of one machine must serve though nobody answers, by the time that it saw pass. */
  synchronized boolean confirmByItself() {
    if (isOnlyMachine) {
      LocalClock.State now = anchored.now();
      confirmUpTo(now, now.running());
    }
    return isOnlyMachine;
  }

  /**
   * A stamp without a long gap is wrong after a pause, and one with it after a leap. A cluster of
   * one machine has no other clock to say which it was, and goes by its wall clock.
   */
  boolean mayStamp(LocalClock.State now) {
    return now.missed() <= limits.skew() || isOnlyMachine;
  }

  private void confirmUpTo(LocalClock.State now, long runningMicros) {
    confirmed = new Confirmed(now.steps().coldStarts(), Math.max(confirmedIn(now), runningMicros));
  }

  private long confirmedIn(LocalClock.State now) {
    Confirmed last = confirmed;
    // Requests that were confirmed before a cold start may still be waiting to read. A time that is
    // far ahead has been taken back since, and a step that makes up for it would count it twice.
    return last.coldStarts() == now.steps().coldStarts()
            && last.runningMicros() - now.running() <= limits.skew()
        ? last.runningMicros()
        : Math.min(last.runningMicros(), now.running());
  }

  private ClusterInstant instant(LocalClock.State now, long runningMicros) {
    return now.isAnchored()
        ? new ClusterInstant(runningMicros + now.steps().shiftMicros(), now.steps())
        : ClusterInstant.at(environment.wallMicros());
  }

  private void sayIfWallIsOff() {
    long skew = skewMicros();
    boolean off = Math.abs(skew) > limits.skew();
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
}
