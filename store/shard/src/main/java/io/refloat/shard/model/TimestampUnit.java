package io.refloat.shard.model;

/** What the timestamps of a table, or those of a request, count since 1970. */
public enum TimestampUnit {
  MICROS(1),
  MILLIS(1_000);

  private final long micros;

  TimestampUnit(long micros) {
    this.micros = micros;
  }

  /** The highest timestamp that is not after a time. */
  public long atOrBefore(long timeMicros) {
    return this == MICROS ? timeMicros : Math.floorDiv(timeMicros, micros);
  }

  /** The lowest timestamp that is not before a time. */
  public long atOrAfter(long timeMicros) {
    return this == MICROS ? timeMicros : Math.ceilDiv(timeMicros, micros);
  }

  /** The time of a timestamp, or the highest that a long can hold. */
  public long microsOf(long timestamp) {
    return fitsMicros(timestamp) ? timestamp * micros : Long.MAX_VALUE;
  }

  /** The same moment in another unit, or else an {@link InvalidRequestException}. */
  public long convert(long timestamp, TimestampUnit to) {
    if (to == this) {
      return timestamp;
    }
    if (!fitsMicros(timestamp)) {
      throw new InvalidRequestException(
          "%d ms is too late for a timestamp in microseconds: it needs a table of any milliseconds, and a request in milliseconds"
              .formatted(timestamp));
    }
    to.requireWhole(timestamp * micros);
    return to.atOrBefore(timestamp * micros);
  }

  /** Refuses a time that lies between two timestamps of this unit. */
  public void requireWhole(long timeMicros) {
    if (timeMicros % micros != 0) {
      throw new InvalidRequestException(
          "the table's granularity is milliseconds, so a timestamp must be a multiple of 1000, not "
              + timeMicros);
    }
  }

  private boolean fitsMicros(long timestamp) {
    return this == MICROS || timestamp <= Long.MAX_VALUE / micros;
  }
}
