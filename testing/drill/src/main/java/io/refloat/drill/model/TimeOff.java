package io.refloat.drill.model;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The times for which the whole cluster was off, and what they excuse. Nothing in the cluster can
 * measure them but wall clocks, which may be wrong, so they do not count towards a cell's age. They
 * never excuse a cell that goes early or comes back. Safe from any thread.
 */
public final class TimeOff {
  private static final long OPEN = Long.MAX_VALUE / 2;

  /** An outage makes expiry late for this long, or for the limit on age if that is longer. */
  private static final long SHORTEST_EFFECT = TimeUnit.MINUTES.toMicros(3);

  /** That time begins once the logs of the servers that died have been fenced. */
  private static final long RECOVERY = TimeUnit.MINUTES.toMicros(1);

  private final LongSupplier clock;

  /** Each from the last answer before a cold start to the first one after it. */
  private final List<Interval> outages = new ArrayList<>();

  private final List<Interval> withFewRightClocks = new ArrayList<>();
  private long lastAnswer;

  TimeOff(LongSupplier clock) {
    this.clock = clock;
    lastAnswer = clock.getAsLong();
  }

  /** No node may know the time any more. Call it at any moment of the outage, or at several. */
  public synchronized void noteColdStart() {
    if (!isOpen(outages)) {
      outages.add(new Interval(lastAnswer, OPEN));
    }
  }

  /** Whether most machines are up, with right clocks, and a coordinator can hear them. */
  public synchronized void noteClocks(boolean mostAreRight) {
    long now = clock.getAsLong();
    if (mostAreRight) {
      close(withFewRightClocks, now + Interval.CLOCK_SLACK_MICROS);
    } else if (withFewRightClocks.isEmpty() || withFewRightClocks.getLast().to() < now) {
      withFewRightClocks.add(new Interval(now, OPEN));
    } else {
      withFewRightClocks.add(new Interval(withFewRightClocks.removeLast().from(), OPEN));
    }
  }

  synchronized void noteAnswer() {
    lastAnswer = clock.getAsLong();
    close(outages, lastAnswer);
  }

  /** By how much a limit on age may be late at an instant. */
  synchronized long lateness(long instant, long maxAgeMicros) {
    long effect = Math.max(maxAgeMicros, SHORTEST_EFFECT) + RECOVERY;
    long late = 0;
    for (Interval outage : outages.reversed()) {
      if (instant - late - timeKnownAfter(outage) < effect) {
        late += Math.max(Math.min(outage.to(), instant) - outage.from(), 0);
      }
    }
    return late;
  }

  /** The timestamps that a server may pick for a request. Only right clocks can catch up. */
  synchronized Interval timestampsDuring(Interval request) {
    long behind = 0;
    for (Interval outage : outages) {
      long known = timeKnownAfter(outage);
      if (outage.from() < request.to() && known > outage.to() && known > request.from()) {
        behind += outage.to() - outage.from();
      }
    }
    return new Interval(request.from() - behind, request.to()).asTheClusterSeesIt();
  }

  private long timeKnownAfter(Interval outage) {
    return withFewRightClocks.stream()
        .filter(it -> it.contains(outage.to()))
        .mapToLong(Interval::to)
        .max()
        .orElse(outage.to());
  }

  private static boolean isOpen(List<Interval> intervals) {
    return !intervals.isEmpty() && intervals.getLast().to() == OPEN;
  }

  private static void close(List<Interval> intervals, long at) {
    if (isOpen(intervals)) {
      intervals.add(new Interval(intervals.removeLast().from(), at));
    }
  }
}
