package io.refloat.shard;

import io.refloat.environment.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Hands out the results of storage calls in order, while the next few are already under way. An
 * opening needs dozens of small reads, and one after another their round trips would be most of the
 * blackout. Each call borrows a thread from the environment for as long as it waits.
 */
final class Prefetcher<T, R> {
  private static final int MOST_AT_ONCE = 16;

  private final Environment environment;
  private final Iterator<T> wanted;
  private final Function<T, R> fetch;
  private final Queue<CompletableFuture<R>> underWay = new ArrayDeque<>();

  private Prefetcher(Environment environment, List<T> wanted, Function<T, R> fetch) {
    this.environment = environment;
    this.wanted = wanted.iterator();
    this.fetch = fetch;
    beginMore();
  }

  static <T, R> Prefetcher<T, R> of(Environment environment, List<T> wanted, Function<T, R> fetch) {
    return new Prefetcher<>(environment, wanted, fetch);
  }

  /** Makes calls that have no result, and waits for them or for the first failure. */
  static <T> void forEach(Environment environment, List<T> wanted, Consumer<T> fetch) {
    Function<T, T> call =
        item -> {
          fetch.accept(item);
          return item;
        };
    of(environment, wanted, call).all();
  }

  private boolean hasNext() {
    return !underWay.isEmpty() || wanted.hasNext();
  }

  List<R> all() {
    List<R> results = new ArrayList<>();
    while (hasNext()) {
      results.add(next());
    }
    return List.copyOf(results);
  }

  /** The next result, or what its call threw. The wait is as bounded as storage's own. */
  private R next() {
    beginMore();
    return resultOf(underWay.remove());
  }

  static <R> R resultOf(CompletableFuture<R> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void beginMore() {
    while (underWay.size() < MOST_AT_ONCE && wanted.hasNext()) {
      T item = wanted.next();
      underWay.add(
          CompletableFuture.supplyAsync(
              () -> fetch.apply(item), call -> environment.start("shard fetch", call)));
    }
  }
}
