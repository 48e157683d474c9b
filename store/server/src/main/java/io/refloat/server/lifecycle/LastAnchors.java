package io.refloat.server.lifecycle;

import io.refloat.environment.clock.Anchor;
import io.refloat.environment.clock.AnchoredClock;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.LocalClock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last anchor of each node of storage. An anchor lapses after a minute's silence, since clocks
 * drift. But it can still show a lead that no drift explains. Safe to use from any thread.
 */
final class LastAnchors {
  private record Last(Anchor anchor, LocalClock.State when) {}

  private final AnchoredClock anchored;
  private final ClockLimits limits;
  private final Map<String, Last> byNode = new ConcurrentHashMap<>();

  LastAnchors(AnchoredClock anchored, ClockLimits limits) {
    this.anchored = anchored;
    this.limits = limits;
  }

  List<String> machines() {
    return byNode.values().stream().map(it -> it.anchor.machine()).toList();
  }

  void keepOrRestoreFor(ClockReading reading) {
    if (reading.own() != null) {
      byNode.remove(reading.node()); // it corrects its own leaps from now on
      return;
    }
    LocalClock.State now = anchored.now();
    Anchor held = anchored.anchorOf(reading.clocks().process()).orElse(null);
    Last last = byNode.get(reading.node());
    if (last != null && !isVoid(last, now) && showsAStop(last, reading, now)) {
      // Only once, or the leaps of two machines at different times would bear each other out.
      byNode.remove(reading.node());
      anchored.hold(last.anchor);
    } else if (held != null && !showsAStop(new Last(held, now), reading, now)) {
      byNode.put(reading.node(), new Last(held, now));
    }
  }

  /**
   * Its machine has leapt since. The first that is heard after a stop of this host looks the same,
   * so a second is given a moment to bear it out.
   */
  private boolean isVoid(Last last, LocalClock.State now) {
    return anchored
        .lastLeapOf(last.anchor.machine())
        .filter(it -> it >= last.when.monotonic() && it < now.monotonic() - limits.skew())
        .isPresent();
  }

  private boolean showsAStop(Last last, ClockReading reading, LocalClock.State now) {
    Bounds own = now.offset();
    Bounds shown = reading.offsetOf(last.anchor.offset().plus(reading.clocks().monotonic()));
    long drift = (now.monotonic() - last.when.monotonic()) / Witnesses.DRIFT_DIVISOR;
    // A step may have made up for the stop since, and it would count twice.
    long madeUp = Math.max(now.steps().shiftMicros() - last.when.steps().shiftMicros(), 0);
    return own != null
        && last.anchor.process() == reading.clocks().process()
        && last.when.steps().coldStarts() == now.steps().coldStarts()
        && shown.minus(own).least() > limits.agreement() + drift + madeUp;
  }
}
