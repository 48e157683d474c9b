package io.refloat.environment.clock;

/** A time or an offset, in microseconds, that is known only to lie between two values. */
public record Bounds(long least, long most) {
  public static Bounds exactly(long micros) {
    return new Bounds(micros, micros);
  }

  public Bounds plus(long micros) {
    return new Bounds(least + micros, most + micros);
  }

  public Bounds minus(Bounds other) {
    return new Bounds(least - other.most, most - other.least);
  }

  /** Whether the two may be no further apart than that. */
  public boolean isNear(Bounds other, long toleranceMicros) {
    return least - other.most <= toleranceMicros && other.least - most <= toleranceMicros;
  }

  public long nearestTo(long micros) {
    return Math.max(least, Math.min(micros, most));
  }

  /** The part of these that the other allows, or else the end that is nearest to it. */
  Bounds narrowedBy(Bounds other) {
    return new Bounds(nearestTo(other.least), nearestTo(other.most));
  }

  static Bounds earlier(Bounds one, Bounds other) {
    return new Bounds(Math.min(one.least, other.least), Math.min(one.most, other.most));
  }

  static Bounds later(Bounds one, Bounds other) {
    return new Bounds(Math.max(one.least, other.least), Math.max(one.most, other.most));
  }
}
