package io.refloat.drill.simulated;

import io.refloat.drill.model.TimeOff;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;

/** Tells the model when the cluster starts cold, and whether its clocks could then set it right. */
record TimeWatch(SimulatedStore store, TimeOff timeOff) {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final long RIGHT_WITHIN_MICROS = 500_000;

  void start() {
    store.wiretap.onColdStart(timeOff::noteColdStart);
    store.simulation.driver().after(LOOK_EVERY, this::look);
  }

  private void look() {
    long right = store.all().stream().filter(this::showsTheTime).count();
    timeOff.noteClocks(
        2 * right > store.all().size() && store.active().stream().anyMatch(Member::isSound));
    store.simulation.driver().after(LOOK_EVERY, this::look);
  }

  private boolean showsTheTime(Member<?> member) {
    SimulatedNode truth = store.simulation.driver();
    return member.isSound()
        && Math.abs(member.process().wallMicros() - truth.wallMicros()) < RIGHT_WITHIN_MICROS;
  }
}
