package io.refloat.backup;

import io.refloat.environment.Environment;
import io.refloat.environment.Throttle;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works through a list on a few threads, since each item costs mostly round trips and syncs.
 *
 * @param pace lets a task pay for its work in nanoseconds, as {@link Throttle#pay}
 */
record Workers(int count, Executor threads, DoubleConsumer pace) {
  /** The caller does all of it. */
  static final Workers NONE = new Workers(1, Runnable::run, _ -> {});

  interface Task<T, R> {
    R run(T item) throws IOException;
  }

  static Workers of(int count, Environment environment, String name) {
    return new Workers(
        count,
        work -> environment.startDedicated(name, work),
        new Throttle(environment, Duration.ZERO)::pay);
  }

  /** The results in order. After a failure it begins no more, and throws once all have ended. */
  <T, R> List<R> map(List<T> items, Task<T, R> task) throws IOException {
    var results = new AtomicReferenceArray<R>(items.size());
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable Exception>();
    Runnable worker =
        () -> {
          try {
            for (int i; failure.get() == null && (i = next.getAndIncrement()) < items.size(); ) {
              results.set(i, task.run(items.get(i)));
            }
          } catch (IOException | RuntimeException e) {
            failure.compareAndSet(null, e);
          }
        };
    var workers = new CompletableFuture<?>[Math.min(count, items.size())];
    Arrays.setAll(workers, _ -> CompletableFuture.runAsync(worker, threads));
    CompletableFuture.allOf(workers).join();
    return switch (failure.get()) {
      case null -> IntStream.range(0, items.size()).mapToObj(results::get).toList();
      case IOException e -> throw e;
      case Exception e -> throw (RuntimeException) e;
    };
  }
}
