package io.refloat.coordinator;

import io.refloat.environment.Environment;
import io.refloat.procedure.runner.RunnerStatus;
import io.refloat.protocol.Callers;
import io.refloat.protocol.admin.LocateRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The servers and clients that wait to hear that this coordinator has taken over. Were they to ask
 * again and again, they would be the most insistent just when it is busiest. For any thread.
 */
final class LocateWaiters {
  private static final long LONGEST_WAIT_MILLIS = 10_000;
  private static final int MOST_WAITING = 100_000;

  private final Environment environment;

  // Guarded by this.
  private final Map<Long, CompletableFuture<@Nullable Void>> waiting = new LinkedHashMap<>();
  private long arrivals;
  private boolean missed;

  LocateWaiters(Environment environment) {
    this.environment = environment;
  }

  /** Completes when the request is to be answered, with whatever is true then. */
  CompletableFuture<@Nullable Void> hold(LocateRequest request, Supplier<RunnerStatus> status) {
    long millis = Math.min(Integer.toUnsignedLong(request.getWaitMillis()), LONGEST_WAIT_MILLIS);
    var turn = new CompletableFuture<@Nullable Void>();
    long number;
    synchronized (this) {
      RunnerStatus now = status.get();
      missed |= now.generation() > 0 && request.getMissedGeneration() == now.generation();
      boolean isNews = now.active() && now.generation() > request.getKnownGeneration();
      if (isNews || millis == 0 || waiting.size() >= MOST_WAITING) {
        return CompletableFuture.completedFuture(null);
      }
      number = ++arrivals;
      waiting.put(number, turn);
    }
    Environment.Alarm alarm = environment.after(Duration.ofMillis(millis), () -> release(number));
    Callers.whenGone(
        () -> {
          alarm.cancel();
          release(number);
        });
    return turn;
  }

  /** Whether one has said, since the last call, that it cannot find the active coordinator. */
  synchronized boolean takeMissed() {
    boolean was = missed;
    missed = false;
    return was;
  }

  /** Called once the status shows it. Returns at once. */
  void tookOver() {
    environment.start("announce-takeover", () -> all().forEach(this::release));
  }

  private synchronized List<Long> all() {
    return List.copyOf(waiting.keySet());
  }

  private void release(long number) {
    CompletableFuture<@Nullable Void> turn;
    synchronized (this) {
      turn = waiting.remove(number);
    }
    if (turn != null) {
      turn.complete(null);
    }
  }
}
