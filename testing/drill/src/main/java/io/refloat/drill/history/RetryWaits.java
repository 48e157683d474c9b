package io.refloat.drill.history;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A request that is refused at once has not waited, but its caller has to come again. So it counts
 * as waiting until a request that was sent no earlier, to the same range, is answered. Answers to
 * an older backlog do not end that wait.
 */
public final class RetryWaits {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** If nobody asks for longer than this, the record does not show that the rows stayed away. */
  private static final long LONGEST_LULL_NANOS = Duration.ofSeconds(10).toNanos();

  private final NavigableMap<Long, Sent> bySecond = new TreeMap<>();

  /** The reads of one range, or its writes. */
  private record Lane(int range, boolean writes) {}

  /** What became of the requests that were sent in one second. */
  private static final class Sent {
    @Nullable Call firstFailed;
    long firstAnswer = Timed.NEVER;
    long lastReturn;
  }

  private RetryWaits() {}

  /** Reports, for each of some disjoint ranges, the first such wait that is over {@code limit}. */
  public static void check(
      History history,
      Collection<RowRange> ranges,
      List<Window> excused,
      Duration limit,
      ViolationLog violations) {
    var index = new RangeIndex(ranges);
    // Only lanes with a failure take memory.
    var lanes = new HashMap<Lane, RetryWaits>();
    history.forEach(
        call -> {
          if (!call.outcome().answered()) {
            laneOf(call, index).ifPresent(it -> lanes.computeIfAbsent(it, _ -> new RetryWaits()));
          }
        });
    if (!lanes.isEmpty()) {
      history.forEach(call -> laneOf(call, index).map(lanes::get).ifPresent(it -> it.add(call)));
    }
    lanes.values().forEach(lane -> lane.firstOver(limit, excused).ifPresent(violations::add));
  }

  private static Optional<Lane> laneOf(Call call, RangeIndex index) {
    int range = call.isRouted() ? index.indexOf(call.row()) : -1;
    return range >= 0 && index.ranges().get(range).contains(call.lastRow())
        ? Optional.of(new Lane(range, call.kind().writes()))
        : Optional.empty();
  }

  private void add(Call call) {
    Sent sent = bySecond.computeIfAbsent(call.invoked() / SECOND_NANOS, _ -> new Sent());
    sent.lastReturn = Math.max(sent.lastReturn, call.returned());
    if (call.outcome().answered()) {
      sent.firstAnswer = Math.min(sent.firstAnswer, call.returned());
    } else if (sent.firstFailed == null || call.invoked() < sent.firstFailed.invoked()) {
      sent.firstFailed = call;
    }
  }

  private Optional<Violation> firstOver(Duration limit, List<Window> excused) {
    for (Map.Entry<Long, Sent> second : bySecond.entrySet()) {
      Call failed = second.getValue().firstFailed;
      if (failed == null) {
        continue;
      }
      var wait = new Window(failed.invoked(), endOfWaitFrom(second.getKey()));
      if (wait.length().compareTo(limit) > 0 && excused.stream().noneMatch(wait::overlaps)) {
        String summary =
            "a request failed, and no later one to its rows was answered for %d ms"
                .formatted(wait.length().toMillis());
        return Optional.of(Violation.of(Promise.BACK_IN_TIME, summary, List.of(failed, wait)));
      }
    }
    return Optional.empty();
  }

  /** The first answer to what was sent from this second on, or else when the asking stopped. */
  private long endOfWaitFrom(long second) {
    long answered = Timed.NEVER;
    long askedUntil = second * SECOND_NANOS;
    for (Map.Entry<Long, Sent> later : bySecond.tailMap(second).entrySet()) {
      long from = later.getKey() * SECOND_NANOS;
      if (from > answered || from - askedUntil > LONGEST_LULL_NANOS) {
        break;
      }
      answered = Math.min(answered, later.getValue().firstAnswer);
      askedUntil = Math.max(askedUntil, later.getValue().lastReturn);
    }
    return Math.min(answered, askedUntil);
  }
}
