package io.refloat.drill.history;

import java.time.Duration;

/** A stretch of time on a history's clock, in nanoseconds, with both ends included. */
public record Window(long from, long to) {
  public Duration length() {
    return Duration.ofNanos(to - from);
  }

  /** Whether the call was due or waiting at some time in this window. */
  public boolean overlaps(Call call) {
    return call.due() <= to && call.returned() >= from;
  }

  public boolean overlaps(Window other) {
    return other.from <= to && other.to >= from;
  }

  @Override
  public String toString() {
    return Timed.interval(from, to);
  }
}
