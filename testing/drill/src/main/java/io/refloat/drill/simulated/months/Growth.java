package io.refloat.drill.simulated.months;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Daily readings of things that must stay bounded. Most rise and fall, so one counts as growing
 * only if its lowest in the last quarter of the days is well above its highest in the second
 * quarter.
 */
final class Growth {
  private static final double MARGIN = 1.1;

  private final int days;
  private final Map<String, Series> byName = new TreeMap<>();

  /** What was seen of one thing. */
  record Trend(String name, long highestInSecondQuarter, long lowestInLastQuarter, long highest) {}

  /** Nothing is kept for each day, or the readings would themselves grow. */
  private static final class Series {
    long noise;
    long earlyHigh;
    long lateLow = Long.MAX_VALUE;
    int lateReadings;
    long high;
  }

  Growth(int days) {
    this.days = days;
  }

  /** A rise of up to {@code noise} does not count. What has no reading on a day was 0. */
  void note(int day, String name, long value, long noise) {
    Series series = byName.computeIfAbsent(name, _ -> new Series());
    series.noise = noise;
    series.high = Math.max(series.high, value);
    if (quarterOf(day) == 1) {
      series.earlyHigh = Math.max(series.earlyHigh, value);
    } else if (quarterOf(day) == 3) {
      series.lateLow = Math.min(series.lateLow, value);
      series.lateReadings++;
    }
  }

  List<Trend> trends(Predicate<String> named) {
    long lateDays = IntStream.range(0, days).filter(day -> quarterOf(day) == 3).count();
    var trends = new ArrayList<Trend>();
    byName.forEach(
        (name, it) -> {
          if (named.test(name)) {
            trends.add(
                new Trend(
                    name, it.earlyHigh, it.lateReadings < lateDays ? 0 : it.lateLow, it.high));
          }
        });
    return trends;
  }

  List<Trend> growing() {
    return trends(_ -> true).stream()
        .filter(
            it ->
                it.lowestInLastQuarter()
                    > MARGIN * it.highestInSecondQuarter()
                        + requireNonNull(byName.get(it.name())).noise)
        .toList();
  }

  private int quarterOf(int day) {
    return 4 * day / days;
  }
}
