package io.refloat.coordinator.usage;

import io.refloat.environment.Environment;
import io.refloat.protocol.usage.UsageReport;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The reports of one term: by seconds for the last ten, and by minutes for longer. One thread. */
final class UsageHistory {
  static final int SECONDS = 10;
  static final int MINUTES = 15;

  /** The sums of the time that has just passed. */
  record Window(UsagePeriod sums, Duration length) {}

  private final Environment environment;
  private final long beganNanos;
  private final NavigableMap<Long, UsagePeriod> bySecond = new TreeMap<>();

  /** Has the seconds that are older than those. */
  private final NavigableMap<Long, UsagePeriod> byMinute = new TreeMap<>();

  UsageHistory(Environment environment) {
    this.environment = environment;
    beganNanos = environment.nanos();
  }

  /** The number of the second that is passing. No window has it, since it lacks many servers. */
  long second() {
    return environment.since(beganNanos).toSeconds();
  }

  void add(UsageReport report) {
    bySecond.computeIfAbsent(moveOn(), _ -> new UsagePeriod()).add(report);
  }

  /** More than ten seconds are rounded up, so that they begin with one of the term's minutes. */
  Window last(long seconds) {
    long now = moveOn();
    long first = Math.max(now - seconds, 0);
    var sums = new UsagePeriod();
    if (seconds > SECONDS) {
      first -= first % 60;
      byMinute.tailMap(first / 60).values().forEach(sums::add);
    }
    // Blame halves with each second of age, or a newcomer would hide behind earlier trouble.
    bySecond
        .subMap(first, now)
        .forEach((at, more) -> sums.add(more, Math.scalb(1.0, (int) (at - now))));
    return new Window(sums, Duration.ofSeconds(now - first));
  }

  private long moveOn() {
    long now = second();
    var old = bySecond.headMap(now - SECONDS);
    old.forEach(
        (second, sums) -> byMinute.computeIfAbsent(second / 60, _ -> new UsagePeriod()).add(sums));
    old.clear();
    byMinute.headMap(now / 60 - MINUTES).clear();
    return now;
  }
}
