package io.refloat.gateway.filter;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.TimestampRange;

/** The timestamps from {@code first} to {@code last}, both included. It may have none. */
public record TimeInterval(long first, long last) {
  public static final TimeInterval ALWAYS = new TimeInterval(0, Long.MAX_VALUE);

  public static TimeInterval of(TimestampRange range) {
    long start = range.getStartTimestampMicros();
    long end = range.getEndTimestampMicros();
    if (start < 0 || end < 0 || (end != 0 && end < start)) {
      throw invalid("not a range of timestamps: %d to %d".formatted(start, end));
    }
    return new TimeInterval(start, end == 0 ? Long.MAX_VALUE : end - 1);
  }

  public boolean contains(long micros) {
    return micros >= first && micros <= last;
  }

  TimeInterval intersect(TimeInterval other) {
    return new TimeInterval(Math.max(first, other.first), Math.min(last, other.last));
  }

  public boolean isEmpty() {
    return first > last;
  }
}
