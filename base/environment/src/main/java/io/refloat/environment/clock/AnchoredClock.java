package io.refloat.environment.clock;

import static java.util.stream.Collectors.toSet;

import io.refloat.environment.TimeSteps;
import io.refloat.environment.clock.ClockReading.OwnAnchor;
import io.refloat.environment.clock.TimeRule.Evidence;
import io.refloat.environment.clock.TimeRule.Wall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The running time in one server or active coordinator. It puts readings before the {@link
 * TimeRule}, and anchors its own clock and the others by the result. Moments are on this process's
 * monotonic clock. Safe to use from any thread.
 */
public final class AnchoredClock {
  private static final Logger log = LoggerFactory.getLogger(AnchoredClock.class);

  private final ProcessClocks clocks;
  private final String machine;
  private final ClockLimits limits;
  private final TimeRule rule;
  private final LocalClock local;
  private final ClockGain gain;

  /** The last decision in which another machine had a say. */
  private volatile long secondedAt;

  // Guarded by this.
  private final AnchorTable others;
  private boolean isOnlyMachine;

  public AnchoredClock(ProcessClocks clocks, String machine, ClockLimits limits, TimeSteps steps) {
    this.clocks = clocks;
    this.machine = machine;
    this.limits = limits;
    rule = new TimeRule(limits);
    local = new LocalClock(clocks, limits, steps);
    others = new AnchorTable(limits);
    gain = new ClockGain(local, limits);
    secondedAt = clocks.monotonic();
  }

  public long process() {
    return clocks.process();
  }

  /** Whether no other machine of the cluster checks this clock, so that only clients can. */
  public boolean isAlone() {
    return clocks.monotonic() - secondedAt > limits.gap();
  }

  public ClockGain gain() {
    return gain;
  }

  /** Call it at least every period, or the process will seem to have been paused. */
  public LocalClock.State now() {
    return local.now();
  }

  /** The same, for one who is about to ask for other clocks. */
  public LocalClock.State asking() {
    gain.look();
    return local.asking();
  }

  /** Reads no clock, since every change and read asks for them. */
  public TimeSteps steps() {
    return local.steps();
  }

  public ClockReading ownReading() {
    // In this order, so that a leap which the values show is counted as missed.
    ProcessClocks.Values values = clocks.read();
    OwnAnchor anchor = local.anchor();
    return new ClockReading("", machine, false, values, Bounds.exactly(values.monotonic()), anchor);
  }

  /** In a cluster of one machine, each process counts as one. */
  public synchronized void setOnlyMachine(boolean isOnly) {
    isOnlyMachine = isOnly;
  }

  /** Takes in every reading as it arrives, also one that is too late for a decision. */
  public synchronized void note(ClockReading reading) {
    LocalClock.State now = now();
    if (reading.asked().least() < now.evenSince()) {
      return;
    }
    others.note(reading);
    Bounds own = now.offset();
    if (own != null && (isOnlyMachine || !reading.machine().equals(machine))) {
      Bounds shown = timeOf(reading);
      if (shown != null) {
        local.answered(own.least() - shown.least() <= limits.agreement());
      }
    }
  }

  /** Decides the time only if another machine agrees with this clock, and none disagrees. */
  public synchronized Optional<Bounds> confirm(List<ClockReading> readings, long askedAt) {
    LocalClock.State now = now();
    Bounds own = now.offset();
    List<Voice> voices = voices(readings);
    if (own == null) {
      return Optional.empty();
    }
    for (Voice voice : voices) {
      if (!voice.time().isNear(own, limits.agreement())) {
        return Optional.empty();
      }
    }
    Optional<Bounds> agreed = rule.latestOfTwoMachines(voices);
    return agreed.isPresent() && settle(now, agreed.get(), readings, askedAt)
        ? agreed
        : Optional.empty();
  }

  /**
   * Decides the time by the answers to questions that were put at {@code askedAt} or later, and
   * gives it as an offset. This clock is corrected if it is wrong.
   */
  public synchronized Optional<Bounds> decide(
      List<ClockReading> readings, long askedAt, Peers peers, boolean heedsWallClocks) {
    LocalClock.State now = now();
    return rule.decide(evidence(readings, peers, heedsWallClocks))
        .filter(it -> settle(now, it, readings, askedAt));
  }

  /** Those of the readings that are anchored, and this process's own. */
  public synchronized List<Voice> voices(List<ClockReading> readings) {
    List<ClockReading> all = withOwn(readings);
    var voices = new ArrayList<Voice>(all.size());
    for (ClockReading reading : all) {
      Bounds time = timeOf(reading);
      if (time != null) {
        voices.add(voiceOf(reading, time, all));
      }
    }
    return voices;
  }

  /** How far that clock is ahead of this one, if both are anchored. */
  public synchronized Optional<Bounds> leadOf(ClockReading reading) {
    Bounds own = now().offset();
    Bounds shown = timeOf(reading);
    return own == null || shown == null ? Optional.empty() : Optional.of(shown.minus(own));
  }

  /** Moves towards a clock that agrees: as far as this one is uncertain, and then by the drift. */
  public synchronized void follow(ClockReading reading, long driftMicros) {
    LocalClock.State now = now();
    Bounds own = now.offset();
    Bounds shown = timeOf(reading);
    if (own != null && shown != null && own.isNear(shown, limits.agreement())) {
      local.adjust(now.steps(), own.narrowedBy(shown));
      slew(new Bounds(-driftMicros, driftMicros).nearestTo(shown.minus(own).nearestTo(0)));
    }
  }

  /** Moves the running time a little, for every clock at once. */
  public synchronized void slew(long micros) {
    LocalClock.State now = now();
    if (now.offset() != null && micros != 0) {
      local.adjust(now.steps(), now.offset().plus(micros));
      others.shift(micros);
    }
  }

  /** The steps must have been through the same cold starts. */
  public synchronized void step(TimeSteps steps) {
    local.adjust(steps, now().offset());
    gain.look();
  }

  /** Anchors this clock afresh, and voids all other anchors. */
  public synchronized void restart(TimeSteps steps, Bounds offset) {
    local.restart(steps, offset);
    others.clear();
    gain.look();
  }

  /**
   * Takes in the coordinator's steps, and the anchor that it has for this clock. That replaces one
   * that is void or disagrees, unless this clock has had a gap or a correction since.
   *
   * @return false, having changed nothing, if this clock has no anchor that goes with those steps
   */
  public synchronized boolean adopt(TimeSteps steps, @Nullable Anchor told) {
    LocalClock.State now = now();
    Bounds own = steps.coldStarts() == now.steps().coldStarts() ? now.offset() : null;
    if (told != null
        && told.checkedAt() >= Math.max(now.evenSince(), now.monotonic() - limits.freshness())
        && (own == null || !own.isNear(told.offset(), limits.agreement()))) {
      restart(steps, told.offset());
      return true;
    }
    if (own != null) {
      step(steps);
      gain.told();
    }
    return own != null;
  }

  public synchronized List<Anchor> anchors() {
    return others.all();
  }

  public synchronized void hold(Anchor anchor) {
    others.put(anchor, now().monotonic());
  }

  public synchronized Optional<Anchor> anchorOf(long process) {
    return others.of(process);
  }

  /** When a clock of that machine was last found to have leapt. */
  public synchronized Optional<Long> lastLeapOf(String machine) {
    return others.lastLeapOf(machine);
  }

  private boolean settle(
      LocalClock.State judged, Bounds decided, List<ClockReading> readings, long askedAt) {
    if (askedAt < judged.evenSince() || !local.settle(judged, decided)) {
      return false;
    }
    long error = judged.offset() == null ? 0 : judged.offset().minus(decided).nearestTo(0);
    if (Math.abs(error) > limits.skew()) {
      log.warn(
          "This machine's monotonic clock has {} {} s against those of others, which are followed",
          error > 0 ? "gained" : "lost",
          Math.abs(error) / 1_000_000);
    }
    if (isAnyOfAnotherMachine(readings)) {
      secondedAt = judged.monotonic();
      gain.seconded();
    } else if (!isOnlyMachine) {
      gain.unchecked();
    }
    dropWrongAnchors(readings, decided, error > limits.agreement());
    others.settle(decided, askedAt, now().evenSince());
    for (ClockReading reading : readings) {
      others.note(reading);
    }
    return true;
  }

  private boolean isAnyOfAnotherMachine(List<ClockReading> readings) {
    for (ClockReading reading : readings) {
      if (!reading.machine().equals(machine)) {
        return true;
      }
    }
    return false;
  }

  private void dropWrongAnchors(List<ClockReading> readings, Bounds decided, boolean hasLeapt) {
    var leapt = new HashSet<String>(hasLeapt ? Set.of(machine) : Set.of());
    var right = new HashSet<Long>();
    for (ClockReading reading : readings) {
      Bounds shown = Objects.requireNonNullElse(timeOf(reading), decided);
      if (shown.isNear(decided, limits.agreement())) {
        right.add(reading.clocks().process());
      } else {
        others.remove(reading.clocks().process());
        if (shown.least() > decided.most()) {
          leapt.add(reading.machine());
        }
      }
    }
    for (String leaper : leapt) {
      others.leapt(leaper, right, clocks.monotonic());
    }
  }

  private Evidence evidence(List<ClockReading> readings, Peers peers, boolean heedsWallClocks) {
    TimeSteps steps = now().steps();
    List<ClockReading> all = withOwn(readings);
    // Whoever has missed a cold start has lost its say, and its peers may all have new anchors.
    boolean isVoid =
        all.stream().anyMatch(it -> it.own() != null && it.own().coldStarts() > steps.coldStarts());
    List<Wall> walls =
        all.stream()
            .filter(it -> heedsWallClocks && !isVoid && timeOf(it) == null)
            .map(it -> new Wall(machineOf(it), byWallClock(it), it.isStorage()))
            .toList();
    Set<String> heard = all.stream().map(ClockReading::node).collect(toSet());
    List<Anchor> storage = others.all().stream().filter(Anchor::isStorage).toList();
    boolean isFromEveryone =
        peers.areAll()
            && heard.containsAll(peers.nodes())
            && storage.stream().allMatch(it -> heard.contains(it.node()));
    boolean expectsOthers =
        peers.spanMachines() || storage.stream().anyMatch(it -> !it.machine().equals(machine));
    return new Evidence(
        machineOf(all.get(0)),
        voices(readings),
        walls,
        !isVoid && (isOnlyMachine || isFromEveryone),
        !isOnlyMachine && expectsOthers,
        isOnlyMachine);
  }

  private List<ClockReading> withOwn(List<ClockReading> readings) {
    var all = new ArrayList<ClockReading>(readings.size() + 1);
    all.add(ownReading());
    for (ClockReading reading : readings) {
      if (reading.clocks().process() != clocks.process()) {
        all.add(reading);
      }
    }
    return all;
  }

  /** Null if that clock is not anchored. */
  private @Nullable Bounds timeOf(ClockReading reading) {
    OwnAnchor own = ownAnchorOf(reading);
    Anchor held = own == null ? others.of(reading.clocks().process()).orElse(null) : null;
    Bounds offset = own != null ? own.offset() : held != null ? held.offset() : null;
    return offset == null ? null : reading.offsetOf(offset.plus(reading.clocks().monotonic()));
  }

  private Voice voiceOf(ClockReading anchored, Bounds time, List<ClockReading> all) {
    OwnAnchor own = ownAnchorOf(anchored);
    return new Voice(
        machineOf(anchored),
        time,
        byWallClock(anchored),
        own != null ? own.missed() : unwatched(anchored, all),
        own != null ? own.alone() : 0);
  }

  private @Nullable OwnAnchor ownAnchorOf(ClockReading reading) {
    OwnAnchor own = reading.own();
    return own != null && own.coldStarts() == steps().coldStarts() ? own : null;
  }

  /**
   * A process that keeps no time counts no gaps, but has had the leaps of any on its machine that
   * does. If none is heard, all since its anchor was checked may have been a leap.
   */
  private long unwatched(ClockReading reading, List<ClockReading> all) {
    if (isOnlyMachine) {
      return 0;
    }
    OwnAnchor least = null;
    for (ClockReading other : all) {
      OwnAnchor own = other.machine().equals(reading.machine()) ? ownAnchorOf(other) : null;
      least = own != null && (least == null || own.missed() < least.missed()) ? own : least;
    }
    long checkedAt = others.of(reading.clocks().process()).orElseThrow().checkedAt();
    return least != null ? least.missed() : Math.max(reading.clocks().monotonic() - checkedAt, 0);
  }

  private Bounds byWallClock(ClockReading reading) {
    return reading.wallOffset().plus(-now().steps().shiftMicros());
  }

  private String machineOf(ClockReading reading) {
    return isOnlyMachine ? Long.toString(reading.clocks().process()) : reading.machine();
  }
}
