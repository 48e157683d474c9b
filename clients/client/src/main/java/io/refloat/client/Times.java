package io.refloat.client;

import io.refloat.protocol.data.DeleteTimes;
import io.refloat.protocol.data.TimeRange;
import org.jspecify.annotations.Nullable;

/** A range of timestamps with both ends included, in the unit of the change or read that has it. */
public final class Times {
  public static final Times ALL = range(0, Long.MAX_VALUE);

  /**
   * For deletes: all up to the timestamp that the server picks for the change. That takes in every
   * earlier put that a server stamped, and spares the future.
   */
  public static final Times THROUGH_NOW = new Times(null);

  /** A delete of these changes nothing, but still needs its family. */
  public static final Times NONE = new Times(TimeRange.newBuilder().setFirst(1).build());

  private final @Nullable TimeRange range;

  private Times(@Nullable TimeRange range) {
    this.range = range;
  }

  public static Times at(long timestamp) {
    return range(timestamp, timestamp);
  }

  public static Times through(long last) {
    return range(0, last);
  }

  /** A {@code last} of {@code Long.MAX_VALUE} is an open end, in either unit. */
  public static Times range(long first, long last) {
    if (first < 0 || last < first) {
      throw RefloatException.invalid("not a range of time: " + first + " to " + last);
    }
    return new Times(TimeRange.newBuilder().setFirst(first).setLast(last).build());
  }

  TimeRange fixed() {
    if (range == null) {
      throw RefloatException.invalid("only a delete can go through now");
    }
    return range;
  }

  DeleteTimes.Builder toDelete() {
    var delete = DeleteTimes.newBuilder();
    return range == null ? delete.setThroughNow(true) : delete.setRange(range);
  }
}
