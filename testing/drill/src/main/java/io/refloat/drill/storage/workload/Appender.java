package io.refloat.drill.storage.workload;

import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Writes one log, in bursts, without waiting for acknowledgements. Used by one thread. */
final class Appender {
  private static final int MOST_IN_FLIGHT = 10_000;
  private static final int LONGEST_BURST = 3;

  private final Session session;
  private final LogHistory history;
  private final LogWriter writer;
  private final Queue<CompletableFuture<Long>> inFlight = new ArrayDeque<>();
  private boolean failed;

  Appender(Session session, LogHistory history, LogWriter writer) {
    this.session = session;
    this.history = history;
    this.writer = writer;
  }

  /** Appends until {@code enough}, or until the writer has failed. */
  void appendUntil(BooleanSupplier enough, RandomGenerator random) throws InterruptedException {
    Duration usualGap = session.settings().betweenBursts();
    while (!enough.getAsBoolean() && !failed) {
      for (int burst = random.nextInt(LONGEST_BURST); burst >= 0; burst--) {
        append();
      }
      session.environment().sleep(Duration.ofNanos(random.nextLong(2 * usualGap.toNanos())));
      while (inFlight.size() > MOST_IN_FLIGHT
          || (!inFlight.isEmpty() && inFlight.peek().isDone())) {
        awaitOldest();
      }
    }
  }

  void append() {
    byte[] entry = Contents.entry(history.path(), history.sending());
    long start = session.environment().nanos();
    inFlight.add(writer.append(entry).whenComplete((_, failure) -> time(start, failure == null)));
  }

  /** Records the outcome of every append. */
  void awaitAll() throws InterruptedException {
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
  }

  /** A wait that the fence ended was a stall until the fence began, so it is not left out. */
  private void time(long start, boolean acknowledged) {
    long now = session.environment().nanos();
    long end = acknowledged ? now : history.fenceBeganNanos().orElse(now);
    if (end - start > 0) {
      session.stopwatch().append(start, end);
    }
  }

  private void awaitOldest() throws InterruptedException {
    Duration limit = session.patience().limit();
    try {
      history.acknowledged(session.environment().await(inFlight.remove(), limit));
      session.ledger().countAcknowledged();
    } catch (TimeoutException e) {
      throw new BrokenPromise("an append had no outcome after " + limit.toSeconds() + " s");
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof StorageException failure)) {
        throw new IllegalStateException("an append failed with " + e.getCause(), e);
      }
      failed = true;
      history.appendFailed(failure);
    }
  }
}
