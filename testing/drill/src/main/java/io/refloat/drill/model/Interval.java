package io.refloat.drill.model;

/** True time or timestamps, in microseconds since 1970, with both ends included. */
record Interval(long from, long to) {
  /** How far the cluster's time may be from the true one, whatever its machines' clocks say. */
  static final long CLOCK_SLACK_MICROS = 5_000_000;

  static Interval at(long instant) {
    return new Interval(instant, instant);
  }

  /** What the cluster may have taken for the time meanwhile. */
  Interval asTheClusterSeesIt() {
    return new Interval(from - CLOCK_SLACK_MICROS, to + CLOCK_SLACK_MICROS);
  }

  boolean isEmpty() {
    return from > to;
  }

  boolean isExact() {
    return from == to;
  }

  boolean contains(long instant) {
    return from <= instant && instant <= to;
  }

  Interval intersect(Interval other) {
    return new Interval(Math.max(from, other.from), Math.min(to, other.to));
  }

  @Override
  public String toString() {
    return isExact() ? Long.toString(from) : from + ".." + to;
  }
}
