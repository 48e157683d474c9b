package io.refloat.coordinator.waves;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Says when a relay is late. While most waves are unanswered none is: the coordinator or all the
 * servers are busy then, and sending everything again would make them busier. For any thread.
 */
final class RelayWatch {
  private final Environment environment;
  private final Timeouts timeouts;

  // Guarded by this.
  private final Deque<Sent> recent = new ArrayDeque<>();
  private final Map<Address, Long> lateAtNanos = new HashMap<>();

  private record Sent(Address relay, CompletableFuture<?> call, long nanos) {}

  RelayWatch(Environment environment, Timeouts timeouts) {
    this.environment = environment;
    this.timeouts = timeouts;
  }

  /** Runs {@code onLate} if the call takes over the usual time, and others do not, or too long. */
  void follow(Address relay, CompletableFuture<?> call, Duration usual, Runnable onLate) {
    var sent = new Sent(relay, call, environment.nanos());
    synchronized (this) {
      recent.removeIf(it -> environment.since(it.nanos()).compareTo(timeouts.silence()) > 0);
      recent.add(sent);
    }
    lookAfter(usual, sent, onLate);
  }

  private void lookAfter(Duration usual, Sent sent, Runnable onLate) {
    Runnable look =
        () -> {
          if (environment.since(sent.nanos()).compareTo(timeouts.late()) >= 0
              || areMostPeersAnswered(sent, usual)) {
            environment.start("wave", onLate);
          } else {
            lookAfter(usual, sent, onLate);
          }
        };
    Environment.Alarm alarm = environment.after(usual, look);
    sent.call().whenComplete((_, _) -> alarm.cancel());
  }

  /** Its peers are the waves that left for other relays at about the same time. */
  private synchronized boolean areMostPeersAnswered(Sent wave, Duration usual) {
    int peers = 0;
    int waiting = 0;
    for (Sent other : recent) {
      if (!other.relay().equals(wave.relay())
          && Math.abs(other.nanos() - wave.nanos()) < usual.toNanos() / 2) {
        peers++;
        waiting += other.call().isDone() ? 0 : 1;
      }
    }
    return 4 * waiting <= peers;
  }

  synchronized void noteLate(Address relay) {
    lateAtNanos.put(relay, environment.nanos());
  }

  /** Whether it has lately been, so that others should be tried first. */
  synchronized boolean wasLate(Address relay) {
    lateAtNanos.values().removeIf(it -> environment.since(it).compareTo(timeouts.silence()) > 0);
    return lateAtNanos.containsKey(relay);
  }
}
