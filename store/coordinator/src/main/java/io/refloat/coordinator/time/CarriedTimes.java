package io.refloat.coordinator.time;

import io.refloat.environment.clock.CarriedTime;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.LocalClock;
import java.util.HashMap;
import java.util.Map;

/**
 * The {@link CarriedTime} of each node, as an offset from this process's monotonic clock. A node
 * keeps it through a restart of its process, since the monotonic clock is its kernel's.
 */
final class CarriedTimes {
  private record Carried(CarriedTime time, long offset, long heardAt) {}

  private final ClockLimits limits;
  private final Map<String, Carried> byNode = new HashMap<>();

  CarriedTimes(ClockLimits limits) {
    this.limits = limits;
  }

  /**
   * Takes in a node's clocks.
   *
   * @param shownOffset the cluster's time, or a later one that the node has grounds for
   */
  void note(ClockReading reading, long shownOffset) {
    long monotonic = reading.clocks().monotonic();
    long heardAt = reading.asked().least();
    Carried last = byNode.get(reading.node());
    CarriedTime time =
        last == null || hasLeapt(last.time(), reading) ? new CarriedTime(limits) : last.time();
    time.saw(new CarriedTime.Sighting(heardAt + shownOffset, monotonic));
    long offset = time.best().orElseThrow().carriedTo(monotonic) - reading.asked().most();
    byNode.put(reading.node(), new Carried(time, offset, heardAt));
  }

  /** Whether any bears out wall clocks that are so far ahead of the cluster's time. */
  boolean bearOut(LocalClock.State now, long presentOffset, long aheadMicros) {
    byNode.values().removeIf(it -> now.monotonic() - it.heardAt() > limits.settling());
    return byNode.values().stream()
        .filter(it -> it.heardAt() >= now.evenSince())
        .anyMatch(it -> CarriedTime.bearsOut(it.offset() - presentOffset, aheadMicros, limits));
  }

  /** Or has begun afresh with its kernel. What it has carried would then hide any later gain. */
  private boolean hasLeapt(CarriedTime time, ClockReading reading) {
    long carried = time.best().orElseThrow().carriedTo(reading.clocks().monotonic());
    return carried - reading.clocks().wall() > limits.skew();
  }
}
