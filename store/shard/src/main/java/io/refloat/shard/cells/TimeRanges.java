package io.refloat.shard.cells;

import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A set of timestamps. It is also the value of a tombstone that hides only those:
 *
 * <pre>
 * value = range..., ascending
 * range = distance of its first from the last of the one before or from 0, last - first
 * </pre>
 */
public final class TimeRanges {
  /** The last of each range by its first. No two touch. */
  private final NavigableMap<Long, Long> ranges = new TreeMap<>();

  /** The ranges in a tombstone's value. */
  static List<TimeRange> decode(byte[] value) {
    List<TimeRange> read = new ArrayList<>(1);
    long last = 0;
    for (var in = new ByteReader(value); in.remaining() > 0; ) {
      long first = last + in.readVarLong();
      long next = first + in.readVarLong();
      if (first < last || next < first) {
        throw new CorruptDataException("a tombstone's ranges of time are not in order");
      }
      last = next;
      read.add(new TimeRange(first, last));
    }
    return read;
  }

  /** Whether a tombstone with this value leaves some timestamp below one that it hides. */
  public static boolean sparesOlder(byte[] value) {
    return value.length > 0 && decode(value).getLast().first() > 0;
  }

  public byte[] encode() {
    var out = new ByteWriter(16);
    long before = 0;
    for (Map.Entry<Long, Long> range : ranges.entrySet()) {
      out.writeVarLong(range.getKey() - before);
      out.writeVarLong(range.getValue() - range.getKey());
      before = range.getValue();
    }
    return out.toArray();
  }

  public void add(TimeRange range) {
    if (range.isEmpty()) {
      return;
    }
    long first = range.first();
    long last = range.last();
    long after = last == Long.MAX_VALUE ? last : last + 1;
    Map.Entry<Long, Long> touched;
    while ((touched = ranges.floorEntry(after)) != null && touched.getValue() >= first - 1) {
      first = Math.min(first, touched.getKey());
      last = Math.max(last, touched.getValue());
      ranges.remove(touched.getKey());
    }
    ranges.put(first, last);
  }

  public boolean contains(long timestamp) {
    return covers(TimeRange.at(timestamp));
  }

  public boolean covers(TimeRange range) {
    Map.Entry<Long, Long> around = ranges.floorEntry(range.first());
    return around != null && around.getValue() >= range.last();
  }

  /** Whether it has this timestamp or a lower one. */
  public boolean hasAnyThrough(long timestamp) {
    return ranges.floorKey(timestamp) != null;
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }
}
