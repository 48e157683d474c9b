package io.refloat.drill.bench;

import io.refloat.procedure.Engine;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.View;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Clients that each submit a {@link Count} with a token, wait to hear that it ended, and go on. */
final class Submitters {
  static final int TABLES = 100;

  private static final Duration DEADLINE = Duration.ofHours(1);

  private final Engine<Tallies, Integer, Void> engine;
  private final int clients;
  private final int tallies;
  private final AtomicLong submitted = new AtomicLong();
  private final AtomicLong ended = new AtomicLong();
  private final CompletableFuture<?> allStopped;
  private volatile boolean stopping;

  Submitters(Engine<Tallies, Integer, Void> engine, int clients, int tallies) {
    this.engine = engine;
    this.clients = clients;
    this.tallies = tallies;
    CompletableFuture<?>[] stopped =
        IntStream.range(0, clients).mapToObj(_ -> startClient()).toArray(CompletableFuture[]::new);
    this.allStopped = CompletableFuture.allOf(stopped);
  }

  /** Submits one procedure, and completes once it is known to have ended. */
  static CompletableFuture<Boolean> perform(
      Engine<Tallies, Integer, Void> engine, Count count, String token) {
    return engine
        .transact(transaction -> transaction.submit(count, token, DEADLINE))
        .thenCompose(id -> engine.watch(id, DEADLINE, view -> hasEnded(view, id), _ -> true));
  }

  int clients() {
    return clients;
  }

  /** The steps of procedures whose end has been acknowledged, so all of them are durable. */
  long steps() {
    return ended.get() * Count.STEPS;
  }

  /** Waits for what has been submitted, and throws if any client failed. */
  void stop() throws InterruptedException, ExecutionException {
    stopping = true;
    allStopped.get();
  }

  private CompletableFuture<Boolean> startClient() {
    var stopped = new CompletableFuture<Boolean>();
    next(stopped);
    return stopped;
  }

  private void next(CompletableFuture<Boolean> stopped) {
    if (stopping) {
      stopped.complete(true);
      return;
    }
    int tally = ThreadLocalRandom.current().nextInt(tallies);
    perform(engine, new Count(tally % TABLES, tally), clients + "-" + submitted.incrementAndGet())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                stopped.completeExceptionally(failure);
              } else {
                ended.incrementAndGet();
                next(stopped);
              }
            });
  }

  private static boolean hasEnded(View<?> view, ProcedureId id) {
    return view.procedure(id).map(ProcedureStatus::ended).orElse(true);
  }
}
