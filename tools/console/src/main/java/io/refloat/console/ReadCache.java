package io.refloat.console;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Lets all who look share one answer, or one failure, so that ten viewers cost about what one does.
 * An answer that took many calls is kept for longer, which bounds the calls a second for each
 * question whatever the cluster's size. Once nobody asks, nothing is kept and nothing is called.
 */
final class ReadCache {
  /** A call takes the core a millisecond or two, so a question costs it a fiftieth at most. */
  private static final Duration KEPT_PER_CALL = Duration.ofMillis(100);

  /** Any answer is kept as if it had taken this many calls, and one that took more is long. */
  private static final int CALLS_OF_A_SHORT_ANSWER = 5;

  /** Ten seconds, so that a recovery which cannot end does not freeze what would explain it. */
  private static final int MOST_EXTENSIONS = 100;

  private static final int MOST_KEPT = 64;

  private final Map<String, CompletableFuture<?>> answers = new ConcurrentHashMap<>();
  private final Environment environment;
  private volatile boolean recovering;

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
  <T> T get(String question, Function<AtomicInteger, T> read) {
    var own = new CompletableFuture<T>();
    CompletableFuture<?> earlier = answers.putIfAbsent(question, own);
    if (earlier != null) {
      return (T) earlier.join();
    }
    var calls = new AtomicInteger();
    own.completeAsync(() -> read.apply(calls), Runnable::run);
    Runnable forget = () -> answers.remove(question, own);
    if (answers.size() > MOST_KEPT) {
      forget.run();
    } else {
      int extensions = calls.get() > CALLS_OF_A_SHORT_ANSWER ? MOST_EXTENSIONS : 0;
      environment.after(
          KEPT_PER_CALL.multipliedBy(Math.max(calls.get(), CALLS_OF_A_SHORT_ANSWER)),
          () -> expire(forget, extensions));
    }
    return own.join();
  }

  /** While a recovery runs or is about to, long answers are kept rather than read again. */
  void setRecovering(boolean now) {
    recovering = now;
  }

  /** After a change, which whoever made it expects to see. */
  void clear() {
    answers.clear();
  }

  private void expire(Runnable forget, int extensions) {
    if (recovering && extensions > 0) {
      environment.after(KEPT_PER_CALL, () -> expire(forget, extensions - 1));
    } else {
      forget.run();
    }
  }
}
