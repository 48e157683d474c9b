package io.refloat.shard.model;

/** The timestamps from {@code first} to {@code last}, both included. It may be empty. */
public record TimeRange(long first, long last) {
  public static final TimeRange ALL = new TimeRange(0, Long.MAX_VALUE);

  public static final TimeRange NONE = new TimeRange(1, 0);

  public static TimeRange at(long timestamp) {
    return new TimeRange(timestamp, timestamp);
  }

  public boolean contains(long timestamp) {
    return first <= timestamp && timestamp <= last;
  }

  public boolean isEmpty() {
    return first > last;
  }

  /**
   * The timestamps of another unit that lie in it. As the end of a range that has any of those, the
   * highest long stands for no bound.
   */
  public TimeRange convert(TimestampUnit from, TimestampUnit to) {
    if (from == to) {
      return this;
    }
    var within =
        new TimeRange(to.atOrAfter(from.microsOf(first)), to.atOrBefore(from.microsOf(last)));
    return last == Long.MAX_VALUE && !within.isEmpty() ? new TimeRange(within.first, last) : within;
  }
}
