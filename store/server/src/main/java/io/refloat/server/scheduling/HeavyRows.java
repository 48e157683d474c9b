package io.refloat.server.scheduling;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.refloat.protocol.UsageTally;
import io.refloat.protocol.usage.RowUsage;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows that cost a server most, from a sample of its gets and changes. An item's chance is its
 * cost over a stride, which follows the load so that a few hundred a second are drawn. Thread-safe.
 */
final class HeavyRows {
  static final int MOST_KEY_BYTES = 256;
  static final int MOST_KEPT = 512;
  static final int REPORTED = 16;

  /** A row with a twentieth of the cost is then missed once in 20,000 seconds. */
  private static final int SAMPLES_PER_SECOND = 256;

  private static final long LONGEST_STRIDE = 1 << 30;

  /**
   * An item that was drawn, and has no answer yet.
   *
   * @param times how many like it there were, as far as chance tells
   */
  record Sample(int index, long times, long cost, long cells) {}

  private record Row(Flow flow, ByteString key, int hashOfLongKey) {}

  private static final class Seen {
    final UsageTally tally = new UsageTally();
    long samples;
  }

  private volatile long stride = Cost.ITEM;

  // Guarded by this.
  private Map<Row, Seen> seen = new LinkedHashMap<>();
  private long samples;
  private long sampledCost;

  /**
   * How many items this one is to stand for, or 0. Writes nothing that threads share.
   *
   * @param seed differs from one item to the next
   */
  long draw(long seed, long cost) {
    long mixed = seed * 0x9E3779B97F4A7C15L;
    long chance = ((mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L) >>> 32;
    long now = stride;
    return (chance * now) >>> 32 < cost ? Math.max((now + cost / 2) / cost, 1) : 0;
  }

  /**
   * @param latencyNanos below zero if it was refused
   */
  synchronized void add(Flow flow, ByteString key, Sample sample, long bytes, long latencyNanos) {
    if (seen.size() >= MOST_KEPT) {
      keepHeavierHalf();
    }
    boolean isLong = key.size() > MOST_KEY_BYTES;
    // A copy, since the key may be a view of its whole request.
    var kept = ByteString.copyFrom((isLong ? key.substring(0, MOST_KEY_BYTES) : key).toByteArray());
    Seen row =
        seen.computeIfAbsent(new Row(flow, kept, isLong ? key.hashCode() : 0), _ -> new Seen());
    long times = sample.times;
    // One that was sure to be drawn is no accident, so it needs no second to be reported.
    row.samples += times == 1 ? 2 : 1;
    row.tally.addWork(times * sample.cost, times * sample.cells);
    if (latencyNanos < 0) {
      row.tally.addAnswers(0, times, 0);
    } else {
      row.tally.addAnswers(times, 0, times * bytes);
      row.tally.addLatency(times, latencyNanos, flow.mindsWaiting());
    }
    sampledCost += times * sample.cost;
    if (++samples % (2 * SAMPLES_PER_SECOND) == 0) {
      stride = Math.min(4 * stride, LONGEST_STRIDE); // the load has leapt
    }
  }

  /** The heaviest since the last time, which was {@code passed} ago. */
  synchronized List<RowUsage> take(Duration passed) {
    List<RowUsage> heaviest =
        seen.entrySet().stream()
            .filter(row -> row.getValue().samples > 1)
            .collect(Comparators.greatest(REPORTED, byCost()))
            .stream()
            .map(row -> toWire(row.getKey(), row.getValue()))
            .toList();
    long perSecond = sampledCost * 1000 / Math.max(passed.toMillis(), 1);
    stride = Math.clamp(perSecond / SAMPLES_PER_SECOND, Cost.ITEM, LONGEST_STRIDE);
    seen = new LinkedHashMap<>();
    samples = 0;
    sampledCost = 0;
    return heaviest;
  }

  private synchronized void keepHeavierHalf() {
    var heavier = new LinkedHashMap<Row, Seen>();
    seen.entrySet().stream()
        .collect(Comparators.greatest(MOST_KEPT / 2, byCost()))
        .forEach(row -> heavier.put(row.getKey(), row.getValue()));
    seen = heavier;
  }

  private static Comparator<Map.Entry<Row, Seen>> byCost() {
    return Comparator.comparingLong(row -> row.getValue().tally.cost());
  }

  private static RowUsage toWire(Row row, Seen seen) {
    return RowUsage.newBuilder()
        .setCaller(row.flow.caller.name())
        .setTableId(row.flow.table)
        .setKey(row.key)
        .setHashOfLongKey(row.hashOfLongKey)
        .setCounts(seen.tally.toWire())
        .build();
  }
}
