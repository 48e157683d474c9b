package io.refloat.environment.clock;

/**
 * The running time by one anchored clock, as an offset from the asker's monotonic clock.
 *
 * @param wall the same by the wall clock of its process
 * @param missed the part of it that its process did not see pass
 * @param alone for how long its process called, and no clock of another machine answered
 */
public record Voice(String machine, Bounds time, Bounds wall, long missed, long alone) {
  /** The time without what may have been a leap. */
  public Bounds seen() {
    return time.plus(-missed);
  }
}
