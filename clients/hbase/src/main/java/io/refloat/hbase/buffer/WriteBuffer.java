package io.refloat.hbase.buffer;

import com.google.common.util.concurrent.MoreExecutors;
import io.refloat.environment.Callbacks;
import io.refloat.hbase.action.AsyncBatch;
import io.refloat.hbase.call.TableCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.client.Mutation;

/**
 * Gathers mutations into batches. Each batch is sent once the one before it has ended, so a row's
 * mutations keep their order. Safe to share, and no callback runs under its lock.
 */
final class WriteBuffer {
  /** Mutations that are sent together. */
  private static final class Batch {
    final List<Mutation> mutations = new ArrayList<>();
    final List<CompletableFuture<Object>> answers = new ArrayList<>();
    final CompletableFuture<Boolean> full = new CompletableFuture<>();
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    long bytes;
  }

  /** Keeps the stack flat when batch after batch fails at once. */
  private final Executor sends = MoreExecutors.newSequentialExecutor(Runnable::run);

  private volatile TableCalls calls;
  private volatile BufferLimits limits;

  // Guarded by this.
  private Batch filling = new Batch();
  private CompletableFuture<Boolean> lastEnded = CompletableFuture.completedFuture(true);
  private CompletableFuture<Boolean> allButLastEnded = lastEnded;
  private boolean isClosed;

  WriteBuffer(TableCalls calls, BufferLimits limits) {
    this.calls = calls;
    this.limits = limits;
  }

  TableCalls calls() {
    return calls;
  }

  void setCalls(TableCalls calls) {
    this.calls = calls;
  }

  BufferLimits limits() {
    return limits;
  }

  /** A new period also holds for what is waiting. */
  void setLimits(BufferLimits limits) {
    this.limits = limits;
    synchronized (this) {
      if (!filling.mutations.isEmpty()) {
        sendInTime(filling);
      }
    }
  }

  /** Completes {@code answer} with the mutation's outcome, before its batch counts as ended. */
  void add(Mutation mutation, CompletableFuture<Object> answer) throws DoNotRetryIOException {
    Batch batch;
    boolean isFull;
    synchronized (this) {
      if (isClosed) {
        throw new DoNotRetryIOException("the mutator is closed");
      }
      batch = filling;
      batch.mutations.add(mutation);
      batch.answers.add(answer);
      batch.bytes += mutation.heapSize();
      isFull = batch.bytes >= limits.bytes() || batch.mutations.size() == limits.mutations();
      if (batch.mutations.size() == 1 && !isFull) {
        sendInTime(batch);
      }
    }
    if (isFull) {
      send(batch);
    }
  }

  /** Completes when at most one batch is unanswered, of those that have been filled so far. */
  synchronized CompletableFuture<Boolean> whenThereIsRoom() {
    return allButLastEnded;
  }

  /** Completes when all that has been added is answered, and never fails. */
  CompletableFuture<Boolean> flush() {
    Batch batch;
    synchronized (this) {
      batch = filling;
    }
    send(batch);
    synchronized (this) {
      return lastEnded;
    }
  }

  /** Takes no more, but what it has must still be flushed. */
  synchronized void close() {
    isClosed = true;
  }

  private void sendInTime(Batch batch) {
    long millis = limits.millis();
    if (millis > 0) {
      // Completing it sooner takes it off the timer, which would keep the batch in memory.
      var isDue =
          new CompletableFuture<Boolean>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
      Callbacks.whenDone(batch.full, (value, failure) -> isDue.complete(false));
      Callbacks.whenDone(
          isDue,
          (due, failure) -> {
            if (due && limits.millis() > 0) {
              isDue.defaultExecutor().execute(() -> send(batch));
            }
          });
    }
  }

  /** Does nothing if it is empty, or has been sent. */
  @SuppressWarnings("ReferenceEquality")
  private void send(Batch batch) {
    CompletableFuture<Boolean> turn;
    synchronized (this) {
      if (batch != filling || batch.mutations.isEmpty()) {
        return;
      }
      filling = new Batch();
      turn = lastEnded;
      allButLastEnded = lastEnded;
      lastEnded = batch.ended;
    }
    batch.full.complete(true);
    Callbacks.whenDone(
        turn,
        (value, failure) ->
            sends.execute(
                () ->
                    Callbacks.whenDone(
                        AsyncBatch.start(calls.paced(), batch.mutations, batch.answers),
                        (ended, never) -> batch.ended.complete(true))));
  }
}
