package io.refloat.environment;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The rule for trying again: slow is not dead. Work that always gets the same time, and is then
 * begun afresh, never ends on a disk or link that is just too slow for that. So a try that is late
 * is {@linkplain #call kept} while the next one runs, or else the next one {@linkplain #after gets
 * longer}. Whoever does the work keeps what is done, and lets a repeat join what is under way.
 *
 * @param usual after which a try is late
 * @param longest that any try gets
 */
public record RetryPatience(Duration usual, Duration longest) {
  /** The time for a try that follows so many which ran out of theirs with no progress. */
  public Duration after(int lateTries) {
    return new Backoff(usual, longest).after(lateTries + 1);
  }

  /** For one kind of work that is done again and again. */
  public Tries tries() {
    return new Tries(this);
  }

  /** Remembers how long the next try needs. Thread-safe. */
  public static final class Tries {
    private final RetryPatience patience;
    private int late;

    private Tries(RetryPatience patience) {
      this.patience = patience;
    }

    public synchronized Duration timeout() {
      return patience.after(late);
    }

    /** One that used up its time doubles the next one's, until one succeeds in the usual time. */
    public synchronized void ended(Duration took, boolean succeeded) {
      if (succeeded && took.compareTo(patience.usual) < 0) {
        late = 0;
      } else if (!succeeded && took.compareTo(timeout()) >= 0) {
        late++;
      }
    }
  }

  /**
   * Makes a call that is safe to repeat. It may have been lost, so another goes beside it whenever
   * the last is late. The first to end decides, and cancelling the result cancels them all.
   *
   * @param attempt begins one try with the given timeout, and never blocks
   */
  public <R> CompletableFuture<R> call(
      Environment environment, Function<Duration, CompletableFuture<R>> attempt) {
    var result = new CompletableFuture<R>();
    tryFor(longest, environment, attempt, result);
    return result;
  }

  private <R> void tryFor(
      Duration left,
      Environment environment,
      Function<Duration, CompletableFuture<R>> attempt,
      CompletableFuture<R> result) {
    CompletableFuture<R> reply = attempt.apply(left);
    reply.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        });
    result.whenComplete((value, failure) -> reply.cancel(false));
    Duration rest = left.minus(usual);
    if (left.compareTo(usual) > 0) {
      Environment.Alarm next =
          environment.after(usual, () -> tryFor(rest, environment, attempt, result));
      result.whenComplete((value, failure) -> next.cancel());
    }
  }
}
