package io.refloat.drill.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A time in which writes to some rows were waiting or failing and none was answered, or reads. */
public record Outage(RowRange rows, Window window) {
  /**
   * The longest outage of each of some disjoint ranges, in order of key and to within a {@code
   * tick}, each of which costs four bits a range. Time in {@code excused} ends an outage as an
   * answer would.
   */
  public static List<Outage> longest(
      History history, Collection<RowRange> ranges, List<Window> excused, Duration tick) {
    var index = new RangeIndex(ranges);
    List<Ticks> writes = Stream.generate(() -> new Ticks(tick)).limit(ranges.size()).toList();
    List<Ticks> reads = Stream.generate(() -> new Ticks(tick)).limit(ranges.size()).toList();
    history.forEach(
        call -> {
          int range = call.isRouted() ? index.indexOf(call.row()) : -1;
          if (range >= 0 && index.ranges().get(range).contains(call.lastRow())) {
            (call.kind().writes() ? writes : reads).get(range).add(call);
          }
        });
    var outages = new ArrayList<Outage>();
    for (int range = 0; range < ranges.size(); range++) {
      Window ofWrites = writes.get(range).longestUnanswered(excused);
      Window ofReads = reads.get(range).longestUnanswered(excused);
      boolean writesLonger = ofWrites.length().compareTo(ofReads.length()) >= 0;
      outages.add(new Outage(index.ranges().get(range), writesLonger ? ofWrites : ofReads));
    }
    return outages;
  }

  /**
   * Reports each request that waited longer than {@code limit} with no excuse. A shard that answers
   * a trickle has no outage, yet is offline to all the others.
   */
  public static void checkWaits(
      History history, List<Window> excused, Duration limit, ViolationLog violations) {
    long limitNanos = limit.toNanos();
    String summary = "a request had no answer within " + limit.toSeconds() + " s";
    history.forEach(
        call -> {
          if (call.isRouted()
              && call.returned() - call.invoked() > limitNanos
              && excused.stream().noneMatch(window -> window.overlaps(call))) {
            violations.add(Violation.of(Promise.BACK_IN_TIME, summary, List.of(call)));
          }
        });
  }

  /** Reports this outage if it is longer than {@code limit}. */
  public void check(Duration limit, ViolationLog violations) {
    if (window.length().compareTo(limit) > 0) {
      String summary = "rows went unanswered for " + window.length().toMillis() + " ms";
      violations.add(Violation.of(Promise.BACK_IN_TIME, summary, List.of(window + " " + rows)));
    }
  }

  private static final class Ticks {
    private final BitSet waiting = new BitSet(0);
    private final BitSet answered = new BitSet(0);
    private final long tickNanos;

    Ticks(Duration tick) {
      tickNanos = tick.toNanos();
    }

    private int tick(long nanos) {
      return Math.toIntExact(Math.max(nanos, 0) / tickNanos);
    }

    void add(Call call) {
      waiting.set(tick(call.invoked()), tick(call.returned()) + 1);
      if (call.outcome().answered()) {
        answered.set(tick(call.returned()));
      }
    }

    Window longestUnanswered(List<Window> excused) {
      waiting.andNot(answered);
      excused.forEach(window -> waiting.clear(tick(window.from()), tick(window.to()) + 1));
      int longestFrom = 0;
      int longestTo = 0;
      for (int from = waiting.nextSetBit(0); from >= 0; ) {
        int to = waiting.nextClearBit(from);
        if (to - from > longestTo - longestFrom) {
          longestFrom = from;
          longestTo = to;
        }
        from = waiting.nextSetBit(to);
      }
      return new Window(longestFrom * tickNanos, longestTo * tickNanos);
    }
  }
}
