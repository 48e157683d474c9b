package io.refloat.environment.clock;

import io.refloat.environment.TimeSteps;
import org.jspecify.annotations.Nullable;

/**
 * What the clocks of some process showed.
 *
 * @param node the asker's name for it, which outlasts a restart
 * @param asked when it was read, by the asker's monotonic clock: between question and answer
 * @param own null for a process that keeps no time itself, such as a file node or a standby
 */
public record ClockReading(
    String node,
    String machine,
    boolean isStorage,
    ProcessClocks.Values clocks,
    Bounds asked,
    @Nullable OwnAnchor own) {
  /**
   * How a server or the active coordinator makes the running time of its monotonic clock.
   *
   * @param steps the count of those that it knows of
   * @param shift what the steps that it knows of add to the running time
   * @param missed how much of that time it did not see pass, and no other clock has borne out
   * @param alone for how long it called, and no clock of another machine answered
   */
  public record OwnAnchor(long steps, long shift, Bounds offset, long missed, long alone) {
    /** An anchor from before the last cold start is void. */
    public long coldStarts() {
      return TimeSteps.coldStartsIn(steps);
    }
  }

  /** A time that it showed, as an offset from the asker's monotonic clock. */
  public Bounds offsetOf(Bounds shown) {
    return shown.minus(asked);
  }

  public Bounds wallOffset() {
    return offsetOf(Bounds.exactly(clocks.wall()));
  }
}
