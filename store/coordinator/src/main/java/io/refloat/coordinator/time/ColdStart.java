package io.refloat.coordinator.time;

import io.refloat.coordinator.state.TimeRecord;
import io.refloat.environment.clock.Anchor;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.LocalClock;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.environment.clock.Voice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A spell in which the running time cannot be decided, and where a cold start would go on from.
 * That may be behind the true running time, which makes expiry late, but is never ahead of it.
 */
final class ColdStart {
  /**
   * Where the running time goes on.
   *
   * @param offset from this process's monotonic clock
   * @param mayHaveLostTime no clock has run on through the spell, or some show another time
   */
  record Origin(long offset, boolean mayHaveLostTime) {}

  private final ClockLimits limits;
  private final long begunAt;
  private long lookedAt;
  private long marksAskedAt = Long.MIN_VALUE;

  /** The latest running time that was decided, recorded or marked. */
  private long knownMicros;

  /** That, and what this process has seen pass since it learned of it. */
  private long carriedMicros;

  private long waitedMicros;

  ColdStart(ClockLimits limits, long knownMicros, long now) {
    this.limits = limits;
    this.knownMicros = knownMicros;
    carriedMicros = knownMicros;
    begunAt = now;
    lookedAt = now;
  }

  /** Counts the time since the last call, unless that may be a leap. */
  void pass(long now) {
    long passed = now - lookedAt;
    lookedAt = now;
    if (marksAskedAt >= begunAt && passed <= limits.gap()) {
      waitedMicros += passed;
      carriedMicros += passed;
    }
  }

  /** Takes in the latest mark, or 0, as of a listing that was asked for at that moment. */
  void marked(long runningMicros, long askedAt) {
    reached(runningMicros);
    marksAskedAt = askedAt;
  }

  void reached(long runningMicros) {
    knownMicros = Math.max(knownMicros, runningMicros);
    carriedMicros = Math.max(carriedMicros, runningMicros);
  }

  /**
   * Those of the recorded anchors whose processes have run on: each shows no less than is known to
   * have passed, and what its own wall clock does. None, unless they are on two machines.
   */
  List<Anchor> survivors(TimeRecord record, List<ClockReading> readings, boolean isOnlyMachine) {
    var found = new ArrayList<Anchor>();
    for (Anchor anchor : record.anchors()) {
      if (readings.stream()
          .anyMatch(it -> hasRunOn(anchor, it.clocks(), record.steps().shiftMicros()))) {
        found.add(anchor);
      }
    }
    long voices =
        isOnlyMachine ? found.size() : found.stream().map(Anchor::machine).distinct().count();
    return voices >= 2 ? found : List.of();
  }

  private boolean hasRunOn(Anchor anchor, ProcessClocks.Values clocks, long shiftMicros) {
    long running = clocks.monotonic() + anchor.offset().most();
    return clocks.process() == anchor.process()
        && running >= knownMicros
        && Math.abs(clocks.wall() - shiftMicros - running) <= limits.skew();
  }

  /** Since the marks were first read. Servers may have made later ones during any gap. */
  boolean hasWaited(long micros, LocalClock.State now) {
    return waitedMicros >= micros && marksAskedAt >= now.evenSince();
  }

  /**
   * As much as any process saw pass, but no more than every clock shows.
   *
   * @param byWalls the running time by most wall clocks. One machine alone does not lead them far
   */
  Origin originBy(List<Voice> voices, Optional<Long> byWalls, long now) {
    long known = knownMicros - now;
    long seen =
        voices.stream().mapToLong(it -> it.seen().least()).reduce(carriedMicros - now, Math::max);
    // One that is behind the record has certainly stood still.
    OptionalLong earliest =
        voices.stream()
            .filter(it -> it.time().most() >= known - limits.gap())
            .mapToLong(it -> it.time().least())
            .min();
    long shown = Math.min(seen, earliest.orElse(seen));
    boolean isOneWord = voices.stream().map(Voice::machine).distinct().count() <= 1;
    long offset =
        Math.max(
            known,
            byWalls
                .filter(
                    it -> isOneWord && it >= known - limits.skew() && it < shown - limits.skew())
                .orElse(shown));
    boolean ranOn =
        earliest.isPresent()
            && voices.stream()
                .allMatch(it -> Math.abs(it.time().least() - offset) <= limits.skew());
    return new Origin(offset, !ranOn);
  }
}
