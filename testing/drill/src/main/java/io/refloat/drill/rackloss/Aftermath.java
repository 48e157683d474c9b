package io.refloat.drill.rackloss;

import static io.refloat.drill.stage.Units.millis;

import io.refloat.drill.capacity.Capacity;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the live load fared, second by second, until the lost nodes returned. A request belongs to
 * the second in which it was due. A second is <i>normal</i> if it began after the blackout, none of
 * its requests failed, and their p99 is at most twice that of the median second before the fault.
 * That limit is kept between 20 and 100 ms, or a bad start would make anything normal.
 *
 * <p>A generator that has fallen behind never sends what was due, and the record is silent about
 * it. So a stretch with too few requests is neither normal nor held, however quick they were.
 *
 * @param normalAgainS from the fault to the first three normal seconds in a row; null if none came
 * @param normalForGoodS the same, if every later second was normal too
 * @param heldBefore whether the cluster held the load, as {@link Capacity} means it, before the
 *     fault. If not, the other figures here say little
 * @param tippedOver whether it did not hold the load in the last three seconds
 * @param failedRequests from the fault on
 */
public record Aftermath(
    double normalP99LimitMs,
    @Nullable Integer normalAgainS,
    @Nullable Integer normalForGoodS,
    boolean heldBefore,
    boolean tippedOver,
    long failedRequests,
    List<Second> latency,
    List<Repair> repair) {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final int SECONDS_BEFORE = 6;
  private static final int SECONDS_IN_A_ROW = 3;
  private static final double LOWEST_LIMIT_MS = 20;
  private static final double HIGHEST_LIMIT_MS = 100;

  /** Of the writes that were due. Reads come on top, which leaves more room for chance. */
  private static final double LEAST_SHARE_SENT = 0.8;

  /** The requests that were due in the second that began this long after the fault. */
  public record Second(int fromFaultS, long requests, long failed, double p50Ms, double p99Ms) {
    static Second of(int fromFaultS, Latencies due) {
      return new Second(
          fromFaultS,
          due.count(),
          due.failed(),
          millis(due.percentile(50)),
          millis(due.percentile(99)));
    }

    boolean isNormal(double fewestRequests, double limitMs) {
      return requests >= fewestRequests && failed == 0 && p99Ms <= limitMs;
    }
  }

  /** How many files and segments lacked a copy, by the catalog. While it falls, repair is on. */
  public record Repair(double fromFaultS, long underReplicated) {}

  /** The requests that were due in each second, from a few before the fault until the return. */
  static List<Latencies> secondsOf(History history, Window blackout, long returnNanos) {
    int count = Math.toIntExact((returnNanos - blackout.from()) / SECOND);
    List<Latencies> due = Stream.generate(Latencies::new).limit(SECONDS_BEFORE + count).toList();
    history.forEach(
        call -> {
          long second = Math.floorDiv(call.due() - blackout.from(), SECOND);
          if (second >= -SECONDS_BEFORE && second < count) {
            due.get((int) second + SECONDS_BEFORE).add(call);
          }
        });
    return due;
  }

  static Aftermath of(List<Latencies> due, Window blackout, int writesPerS, List<Repair> repair) {
    int count = due.size() - SECONDS_BEFORE;
    int earliest = Math.toIntExact(Math.ceilDiv(blackout.length().toNanos(), SECOND));
    var calm = new Latencies();
    var last = new Latencies();
    for (int second = -SECONDS_BEFORE; second < count; second++) {
      if (isCalm(second)) {
        calm.addAll(due.get(second + SECONDS_BEFORE));
      } else if (second >= count - SECONDS_IN_A_ROW) {
        last.addAll(due.get(second + SECONDS_BEFORE));
      }
    }
    List<Second> all =
        IntStream.range(0, due.size())
            .mapToObj(index -> Second.of(index - SECONDS_BEFORE, due.get(index)))
            .toList();
    List<Second> after = all.subList(SECONDS_BEFORE, all.size());
    double limit = limitOf(all);
    double fewest = LEAST_SHARE_SENT * writesPerS;
    Predicate<Second> normal = second -> second.isNormal(fewest, limit);
    return new Aftermath(
        limit,
        firstStart(earliest, count, at -> allAre(after.subList(at, at + SECONDS_IN_A_ROW), normal)),
        firstStart(earliest, count, at -> allAre(after.subList(at, count), normal)),
        isHeld(calm, fewest * (SECONDS_BEFORE - 1)),
        !isHeld(last, fewest * SECONDS_IN_A_ROW),
        after.stream().mapToLong(Second::failed).sum(),
        all,
        repair);
  }

  /** Some requests of the very last second before the fault are caught by it. */
  private static boolean isCalm(long second) {
    return second < -1;
  }

  private static double limitOf(List<Second> all) {
    double[] p99s =
        all.stream()
            .filter(second -> isCalm(second.fromFaultS()) && second.requests() > 0)
            .mapToDouble(Second::p99Ms)
            .sorted()
            .toArray();
    double median = p99s.length == 0 ? 0 : p99s[(p99s.length - 1) / 2];
    return Math.clamp(2 * median, LOWEST_LIMIT_MS, HIGHEST_LIMIT_MS);
  }

  private static boolean isHeld(Latencies due, double fewestRequests) {
    return due.count() >= fewestRequests && Capacity.isHeld(due);
  }

  private static boolean allAre(List<Second> seconds, Predicate<Second> normal) {
    return seconds.stream().allMatch(normal);
  }

  private static @Nullable Integer firstStart(int earliest, int seconds, IntPredicate isStart) {
    return IntStream.rangeClosed(earliest, seconds - SECONDS_IN_A_ROW)
        .filter(isStart)
        .boxed()
        .findFirst()
        .orElse(null);
  }
}
