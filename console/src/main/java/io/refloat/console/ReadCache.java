package io.refloat.console;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Lets all who look share one answer, or one failure, so that ten viewers cost the cluster what one
 * does. An answer that took many calls is kept for longer, which bounds the calls a second for each
 * question whatever the cluster's size. Once nobody asks, nothing is kept and nothing is called.
 */
final class ReadCache {
  /** A call takes the core a millisecond or two, so a question costs it a fiftieth at most. */
  private static final Duration KEPT_PER_CALL = Duration.ofMillis(100);

  private static final int LEAST_CALLS_CHARGED = 5;
  private static final int MOST_KEPT = 64;

  private final Map<Object, CompletableFuture<?>> answers = new ConcurrentHashMap<>();
  private final Environment environment;

  ReadCache(Environment environment) {
    this.environment = environment;
  }

  /**
   * Blocks until there is an answer.
   *
   * @param question equal questions have answers of the same type
   * @param read counts its calls in what it is given, if it may make more than one
   */
  @SuppressWarnings("unchecked")
  <T> T get(Object question, Function<AtomicInteger, T> read) {
    var own = new CompletableFuture<T>();
    CompletableFuture<?> earlier = answers.putIfAbsent(question, own);
    if (earlier != null) {
      return (T) earlier.join();
    }
    var calls = new AtomicInteger();
    own.completeAsync(() -> read.apply(calls), Runnable::run);
    if (answers.size() > MOST_KEPT) {
      answers.remove(question, own);
    } else {
      Duration kept = KEPT_PER_CALL.multipliedBy(Math.max(calls.get(), LEAST_CALLS_CHARGED));
      environment.after(kept, () -> answers.remove(question, own));
    }
    return own.join();
  }

  /** After a change, which whoever made it expects to see. */
  void clear() {
    answers.clear();
  }
}
