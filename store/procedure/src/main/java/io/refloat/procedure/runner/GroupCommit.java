package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.procedure.core.Batch;
import io.refloat.procedure.log.CommitMark;
import io.refloat.procedure.log.ProcedureLogEntry;
import io.refloat.procedure.state.BatchWriter;
import io.refloat.procedure.state.EngineState;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The batches on their way to the log, for the core's thread and its {@link HeartbeatWriter}. Only
 * a few are under way at once, so the busier the core or the slower the log, the more records share
 * an append.
 */
final class GroupCommit<E> {
  private static final int MAX_APPENDS = 4;

  private final Environment environment;
  private final LogWriter log;
  private final String writerName;
  private final Duration stallLimit;
  private final Signal onAnswer;
  private final BooleanSupplier asksForRelief;
  private final EngineState<?, ?, E> ledger;

  /** Held to add to the queue and to count it. Only the core's thread takes from it. */
  private final ReentrantLock appending = new ReentrantLock();

  private final Deque<Append<E>> appends = new ConcurrentLinkedDeque<>();
  private final Claim<?, ?, E> claim;
  private long nextIndex;
  private volatile long lastSentAt;
  private volatile long coreLastSentAt;
  private long loggedClock;

  private record Append<E>(Batch<E> batch, long sentAt, CompletableFuture<Long> answer) {}

  GroupCommit(
      Context<?, ?, E> context,
      Claim<?, ?, E> claim,
      Signal onAnswer,
      BooleanSupplier asksForRelief) {
    this.environment = context.environment();
    this.log = claim.log();
    this.writerName = context.settings().name();
    this.stallLimit = context.settings().timeouts().giveUp();
    this.onAnswer = onAnswer;
    this.asksForRelief = asksForRelief;
    this.nextIndex = claim.index();
    this.ledger = claim.ledger();
    this.loggedClock = ledger.clock();
    this.lastSentAt = environment.nanos();
    this.coreLastSentAt = lastSentAt;
    this.claim = claim;
    carryOver();
  }

  /** Nobody waits for these. The success of any later append shows theirs. */
  private void carryOver() {
    CommitMark committed = claim.inheritance().committed();
    long index = committed.entries();
    for (ByteBuffer batch : claim.inheritance().carried()) {
      log.append(
          new ProcedureLogEntry(index++, writerName, false, committed, true, batch).encode());
    }
  }

  boolean hasRoom() {
    return appends.size() < MAX_APPENDS;
  }

  boolean isEmpty() {
    return appends.isEmpty();
  }

  Duration sinceLastAppend() {
    return environment.since(lastSentAt);
  }

  Duration sinceCoreAppended() {
    return environment.since(coreLastSentAt);
  }

  /** The number of entries, in all logs, that are known to be durable. */
  long durableIndex() {
    appending.lock();
    try {
      return nextIndex - appends.size();
    } finally {
      appending.unlock();
    }
  }

  /**
   * Appends even a batch of no records: its success is what shows that we are still active. Returns
   * the number of entries, in all logs, up to this one.
   */
  long append(Batch<E> batch) {
    appending.lock();
    try {
      send(batch);
      coreLastSentAt = lastSentAt;
      loggedClock = ledger.clock();
      return nextIndex;
    } finally {
      appending.unlock();
    }
  }

  /** Appends no records and no news of the clock, unless the log has yet to answer. */
  void appendHeartbeat() {
    appending.lock();
    try {
      Append<E> last = appends.peekLast();
      if (last == null || last.answer().isDone()) {
        send(new Batch<>(BatchWriter.empty(loggedClock), 0, List.of(), List.of()));
      }
    } finally {
      appending.unlock();
    }
  }

  /**
   * The oldest batch, if it has become durable.
   *
   * @throws StorageException if the log is fenced, has failed or has stalled
   */
  @Nullable Batch<E> takeDurable() {
    Append<E> oldest = appends.peekFirst();
    if (oldest == null) {
      return null;
    }
    if (!oldest.answer().isDone()) {
      if (environment.since(oldest.sentAt()).compareTo(stallLimit) > 0) {
        throw new StorageException(
            Reason.UNAVAILABLE, "no answer in " + stallLimit.toSeconds() + " s");
      }
      return null;
    }
    if (oldest.answer().isCompletedExceptionally()) {
      Throwable cause = oldest.answer().exceptionNow();
      throw cause instanceof StorageException known
          ? known
          : new StorageException(Reason.UNAVAILABLE, cause.toString(), cause);
    }
    return appends.removeFirst().batch();
  }

  /** What was carried over counts only with the first new entry. */
  private @Nullable CommitMark committed() {
    if (!claim.hasTwin()) {
      return null;
    }
    long durable = durableIndex();
    return durable > claim.index()
        ? new CommitMark(durable, claim.generation())
        : claim.inheritance().committed();
  }

  private void send(Batch<E> batch) {
    var records = ByteBuffer.wrap(batch.bytes());
    byte[] entry =
        new ProcedureLogEntry(
                nextIndex, writerName, asksForRelief.getAsBoolean(), committed(), false, records)
            .encode();
    lastSentAt = environment.nanos();
    CompletableFuture<Long> answer = log.append(entry);
    nextIndex++;
    appends.addLast(new Append<>(batch, lastSentAt, answer));
    answer.whenComplete((_, _) -> onAnswer.raise());
  }
}
