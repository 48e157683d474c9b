package io.refloat.fileservice.catalog;

import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * Counts from when this member first led in the present era. It outlives a term, or no era would
 * end amid frequent elections. Thread-safe.
 */
final class EraTimer {
  private static final Duration ERA = Duration.ofMinutes(5);

  private final Environment environment;
  private int timed;
  private long startNanos;

  EraTimer(Environment environment) {
    this.environment = environment;
  }

  /** Says yes once for each era's length that {@code era}, which is above 0, has lasted. */
  synchronized boolean takeIfDue(int era) {
    boolean due = era == timed && environment.since(startNanos).compareTo(ERA) >= 0;
    if (due || era != timed) {
      timed = era;
      startNanos = environment.nanos();
    }
    return due;
  }
}
