package io.refloat.client.routing;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/** The requests that are backing off. Used only in the router's turns. */
final class RetryQueue {
  /** It can grow long, because news of the shard cuts the wait short. */
  static final Backoff BACKOFF = new Backoff(Duration.ofMillis(4), Duration.ofSeconds(1));

  private final Environment environment;
  private final Queue<Retry> retries =
      new PriorityQueue<>(Comparator.comparing(Retry::dueNanos, (a, b) -> Long.signum(a - b)));

  /** Void if the request has been sent again since its failure number {@code failures}. */
  private record Retry(long dueNanos, Request request, int failures) {}

  RetryQueue(Environment environment) {
    this.environment = environment;
  }

  void retryLater(Request request, String trouble, Duration hint) {
    request.attempt = null;
    request.lastTrouble = trouble;
    request.failures++;
    long delay =
        Math.max(hint.toNanos(), BACKOFF.after(request.failures, environment.random()).toNanos());
    retries.add(new Retry(environment.nanos() + delay, request, request.failures));
  }

  void takeDue(long now, Consumer<Request> route) {
    while (!retries.isEmpty() && retries.element().dueNanos() - now <= 0) {
      Retry retry = retries.remove();
      if (retry.request().isBackingOffAfter(retry.failures())) {
        route.accept(retry.request());
      }
    }
  }
}
