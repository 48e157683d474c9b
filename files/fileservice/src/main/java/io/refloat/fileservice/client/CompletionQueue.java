package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Calls that are under way at once, taken by one thread in the order in which they end. */
final class CompletionQueue<K, R> {
  private final Environment environment;
  private final Signal news;
  private final Queue<Answer<K, R>> ended = new ConcurrentLinkedQueue<>();
  private final Set<K> awaited = new LinkedHashSet<>();

  /** A reply, or else a failure. */
  record Answer<K, R>(K from, @Nullable R reply, @Nullable Throwable failure) {}

  CompletionQueue(Environment environment) {
    this.environment = environment;
    this.news = new Signal(environment);
  }

  void expect(K from, CompletableFuture<R> call) {
    awaited.add(from);
    call.whenComplete(
        (reply, failure) -> {
          ended.add(new Answer<>(from, reply, failure));
          news.raise();
        });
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
      Answer<K, R> answer = isExhausted() ? null : poll(wait);
      if (answer != null) {
        awaited.remove(answer.from);
      }
      return Optional.ofNullable(answer);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException(Reason.UNAVAILABLE, "interrupted while waiting for file nodes", e);
    }
  }

  /** The next answer of those that are awaited, which have timeouts of their own. */
  Answer<K, R> next() {
    return next(ChronoUnit.YEARS.getDuration()).orElseThrow();
  }

  private @Nullable Answer<K, R> poll(Duration wait) throws InterruptedException {
    long start = environment.nanos();
    for (Duration left = wait;
        ended.isEmpty() && left.isPositive();
        left = wait.minus(environment.since(start))) {
      news.await(left);
    }
    return ended.poll();
  }
}
