package io.refloat.fileservice.client;

import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls that are under way at once, taken by one thread in the order in which they end. */
final class Answers<K, R> {
  private final BlockingQueue<Answer<K, R>> ended = new LinkedBlockingQueue<>();
  private final Set<K> awaited = new LinkedHashSet<>();

  /** A reply, or else a failure. */
  record Answer<K, R>(K from, @Nullable R reply, @Nullable Throwable failure) {}

  void expect(K from, CompletableFuture<R> call) {
    awaited.add(from);
    call.whenComplete((reply, failure) -> ended.add(new Answer<>(from, reply, failure)));
  }

  /** Those whose answer has not been taken. */
  List<K> awaited() {
    return List.copyOf(awaited);
  }

  boolean isExhausted() {
    return awaited.isEmpty();
  }

  /** The next answer; empty if none comes within {@code wait}, or none is awaited. */
  Optional<Answer<K, R>> next(Duration wait) {
    try {
      Answer<K, R> answer = isExhausted() ? null : ended.poll(wait.toNanos(), TimeUnit.NANOSECONDS);
      if (answer != null) {
        awaited.remove(answer.from);
      }
      return Optional.ofNullable(answer);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException(Reason.UNAVAILABLE, "interrupted while waiting for file nodes", e);
    }
  }
}
