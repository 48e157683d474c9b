package io.refloat.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/**
 * One direction of a TCP connection. What is sent arrives once and in order. A loss holds up all
 * that follows until it has been sent again, and a long enough run of losses breaks the connection.
 */
final class StreamPipe {
  private static final Duration RETRANSMIT_AFTER = Duration.ofMillis(200);
  private static final int LOSSES_UNTIL_BROKEN = 100;

  private final String from;
  private final String to;
  private final Scheduler scheduler;
  private final Links links;
  private final Runnable onBroken;
  private final Queue<Runnable> unsent = new ArrayDeque<>();
  private long lastArrivalNanos;
  private int losses;

  StreamPipe(String from, String to, Scheduler scheduler, Links links, Runnable onBroken) {
    this.from = from;
    this.to = to;
    this.scheduler = scheduler;
    this.links = links;
    this.onBroken = onBroken;
  }

  /** {@code arrival} is run by the scheduler itself, so it must not block. */
  void send(Runnable arrival) {
    unsent.add(arrival);
    if (losses == 0) {
      transmit();
    }
  }

  private void transmit() {
    while (!unsent.isEmpty()) {
      Optional<Duration> transit = links.transit(from, to);
      if (transit.isEmpty()) {
        scheduler.after(
            RETRANSMIT_AFTER, ++losses < LOSSES_UNTIL_BROKEN ? this::transmit : onBroken);
        return;
      }
      losses = 0;
      // Timers that are due together run in the order in which they were set.
      lastArrivalNanos = Math.max(lastArrivalNanos, scheduler.now() + transit.get().toNanos());
      scheduler.after(Duration.ofNanos(lastArrivalNanos - scheduler.now()), unsent.remove());
    }
  }
}
