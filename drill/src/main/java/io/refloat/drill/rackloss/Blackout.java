package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What was seen of one loss.
 *
 * @param victims the lost servers, just before the fault
 * @param faultNanos on the load's clock, like {@code backNanos}
 * @param faultMicros the same instant on the wall clock, which the coordinator shares
 * @param backNanos when each orphan was back, in rising order
 */
record Blackout(
    List<RowRange> orphans,
    List<InspectReply> victims,
    long faultNanos,
    long faultMicros,
    List<Long> backNanos,
    List<Recovery> recoveries) {

  /** From the fault until the last orphan was back. */
  Window window() {
    return new Window(faultNanos, backNanos.getLast());
  }

  /** The first of the lost servers to be detected, so that the blackout is never understated. */
  Duration untilDetection() {
    return sinceFault(
        recoveries.stream().mapToLong(Recovery::getDetectedMicros).min().orElseThrow());
  }

  Duration fromDetection() {
    return window().length().minus(untilDetection());
  }

  /** From the fault until the last recovery had reached a point. */
  Duration untilAll(ToLongFunction<Recovery> reachedMicros) {
    return sinceFault(recoveries.stream().mapToLong(reachedMicros).max().orElseThrow());
  }

  /** From the fault until {@code percent} of the orphans were back. */
  Duration untilBack(int percent) {
    int index = Math.max(Math.ceilDiv(backNanos.size() * percent, 100) - 1, 0);
    return Duration.ofNanos(backNanos.get(index) - faultNanos);
  }

  private Duration sinceFault(long micros) {
    return Duration.of(micros - faultMicros, ChronoUnit.MICROS);
  }
}
