package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.procedure.core.Batch;
import io.refloat.procedure.log.Entry;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The batches on their way to the log, for the core's thread. Only a few are under way at once, so
 * the busier the core or the slower the log, the more records share an append.
 */
final class GroupCommit<E> {
  private static final int MAX_APPENDS = 4;
  private static final Duration STALL_LIMIT = Duration.ofSeconds(10);

  private final Environment environment;
  private final LogWriter log;
  private final String writerName;
  private final Signal onAnswer;
  private final Deque<Append<E>> appends = new ArrayDeque<>();
  private long nextIndex;
  private long lastSentAt;

  private record Append<E>(Batch<E> batch, long sentAt, CompletableFuture<Long> answer) {}

  GroupCommit(Context<?, ?, E> context, Claim<?, ?, E> claim, Signal onAnswer) {
    this.environment = context.environment();
    this.log = claim.log();
    this.writerName = context.settings().name();
    this.onAnswer = onAnswer;
    this.nextIndex = claim.index();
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

  /** The number of entries, in all logs, that are known to be durable. */
  long durableIndex() {
    return nextIndex - appends.size();
  }

  /** Appends even a batch of no records: its success is what shows that we are still active. */
  void append(Batch<E> batch) {
    byte[] entry = new Entry(nextIndex++, writerName, ByteBuffer.wrap(batch.bytes())).encode();
    lastSentAt = environment.nanos();
    CompletableFuture<Long> answer = log.append(entry);
    appends.addLast(new Append<>(batch, lastSentAt, answer));
    answer.whenComplete((_, _) -> onAnswer.raise());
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
      if (environment.since(oldest.sentAt()).compareTo(STALL_LIMIT) > 0) {
        throw new StorageException(
            Reason.UNAVAILABLE, "no answer in " + STALL_LIMIT.toSeconds() + " s");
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
}
