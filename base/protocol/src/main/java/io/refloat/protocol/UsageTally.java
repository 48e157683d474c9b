package io.refloat.protocol;

import io.refloat.protocol.usage.UsageCounts;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;

/** {@link UsageCounts} that are being added up. Not thread-safe. */
public final class UsageTally {
  /** A request that takes longer is slow. */
  public static final Duration SLOW = Duration.ofMillis(100);

  private static final int SPANS = 40;
  private static final int LAST_QUICK_SPAN = 20;

  /** From 0.1 ms to a minute, two for each doubling. They are part of the protocol. */
  private static final long[] SPAN_ENDS_NANOS =
      IntStream.range(0, SPANS)
          .mapToDouble(span -> StrictMath.pow(2, (span - LAST_QUICK_SPAN) / 2.0))
          .mapToLong(times -> (long) (times * (double) SLOW.toNanos()))
          .toArray();

  private final long[] byLatency = new long[SPANS];
  private long requests;
  private long refused;
  private long bytesWritten;
  private long cellsExamined;
  private long cost;
  private long slow;

  public void addWork(long moreCost, long moreCells) {
    cost += moreCost;
    cellsExamined += moreCells;
  }

  public void addAnswers(long served, long moreRefused, long moreBytes) {
    requests += served;
    refused += moreRefused;
    bytesWritten += moreBytes;
  }

  /**
   * Notes how long some that were served took.
   *
   * @param mindsWaiting false for requests of low priority, which never count as slow
   */
  public void addLatency(long count, long nanos, boolean mindsWaiting) {
    int found = Arrays.binarySearch(SPAN_ENDS_NANOS, nanos);
    int span = Math.min(found < 0 ? -found - 1 : found, SPANS - 1);
    byLatency[span] += count;
    if (mindsWaiting && span > LAST_QUICK_SPAN) {
      slow += count;
    }
  }

  /** Some of those that were refused had to make way for others. */
  public void addTurnedAway(long count) {
    slow += count;
  }

  /** Of all that were answered. */
  public double slowShare() {
    return (double) slow / (double) Math.max(requests + refused, 1);
  }

  public void add(UsageTally other) {
    addWork(other.cost, other.cellsExamined);
    addAnswers(other.requests, other.refused, other.bytesWritten);
    slow += other.slow;
    for (int span = 0; span < SPANS; span++) {
      byLatency[span] += other.byLatency[span];
    }
  }

  public void add(UsageCounts counts) {
    addWork(counts.getCost(), counts.getCellsExamined());
    addAnswers(counts.getRequests(), counts.getRefused(), counts.getBytesWritten());
    slow += counts.getSlow();
    long first = Integer.toUnsignedLong(counts.getFirstSpan());
    for (int at = 0; at < counts.getByLatencyCount(); at++) {
      byLatency[(int) Math.min(first + at, SPANS - 1)] += counts.getByLatency(at);
    }
  }

  public UsageCounts toWire() {
    int first = 0;
    int end = SPANS;
    while (end > 0 && byLatency[end - 1] == 0) {
      end--;
    }
    while (first < end && byLatency[first] == 0) {
      first++;
    }
    var counts =
        UsageCounts.newBuilder()
            .setRequests(requests)
            .setRefused(refused)
            .setBytesWritten(bytesWritten)
            .setCellsExamined(cellsExamined)
            .setCost(cost)
            .setSlow(slow)
            .setFirstSpan(first);
    for (int span = first; span < end; span++) {
      counts.addByLatency(byLatency[span]);
    }
    return counts.build();
  }

  /** The time within which this share of the requests was served, to within a fifth; or 0. */
  public long percentileNanos(double share) {
    double wanted = share * (double) Arrays.stream(byLatency).sum();
    long before = 0;
    for (int span = 0; span < SPANS; span++) {
      if (byLatency[span] > 0 && (double) (before + byLatency[span]) >= wanted) {
        long start = span == 0 ? 0 : SPAN_ENDS_NANOS[span - 1];
        return (start + SPAN_ENDS_NANOS[span]) / 2;
      }
      before += byLatency[span];
    }
    return 0;
  }

  public boolean isEmpty() {
    return cost == 0 && requests == 0 && refused == 0;
  }

  public long requests() {
    return requests;
  }

  public long refused() {
    return refused;
  }

  public long bytesWritten() {
    return bytesWritten;
  }

  public long cellsExamined() {
    return cellsExamined;
  }

  public long cost() {
    return cost;
  }

  public long slow() {
    return slow;
  }
}
