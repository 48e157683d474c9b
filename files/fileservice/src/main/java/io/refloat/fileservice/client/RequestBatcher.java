package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes one call for requests that come at about the same time. Nobody joins a call that has begun,
 * so each answer is as fresh as that of a call of its own. Thread-safe.
 */
public final class RequestBatcher<Q, R> {
  private static final Duration LINGER = Duration.ofMillis(1);

  private final Environment environment;
  private final Gathering gathering;
  private final int mostInACall;
  private final Function<List<Q>, List<R>> call;

  // Guarded by this.
  private final Queue<Waiting<Q, R>> waiting = new ArrayDeque<>();
  private boolean sending;

  /** Which requests share a call. */
  public enum Gathering {
    /** Those that came during the call before, which bounds the load. */
    ONE_CALL_AT_A_TIME,
    /** Those of one millisecond, so that none waits for a call that is lost. */
    BRIEFLY
  }

  private record Waiting<Q, R>(Q request, CompletableFuture<R> reply) {}

  /** The {@code call} blocks, and gives a reply for each request, in order. */
  public RequestBatcher(
      Environment environment,
      Gathering gathering,
      int mostInACall,
      Function<List<Q>, List<R>> call) {
    this.environment = environment;
    this.gathering = gathering;
    this.mostInACall = mostInACall;
    this.call = call;
  }

  /** Never blocks. */
  public CompletableFuture<R> begin(Q request) {
    var reply = new CompletableFuture<R>();
    if (enqueue(new Waiting<>(request, reply))) {
      Runnable start = () -> environment.start("batcher", this::sendUntilNobodyWaits);
      if (gathering == Gathering.BRIEFLY) {
        environment.after(LINGER, start);
      } else {
        start.run();
      }
    }
    return reply;
  }

  /** Returns whether nobody is sending yet. */
  private synchronized boolean enqueue(Waiting<Q, R> request) {
    waiting.add(request);
    boolean isFirst = !sending;
    sending = true;
    return isFirst;
  }

  private synchronized List<Waiting<Q, R>> takeWaiting() {
    var taken = new ArrayList<Waiting<Q, R>>();
    while (!waiting.isEmpty() && taken.size() < mostInACall) {
      taken.add(waiting.remove());
    }
    sending = !taken.isEmpty();
    return taken;
  }

  private void sendUntilNobodyWaits() {
    for (var batch = takeWaiting(); !batch.isEmpty(); batch = takeWaiting()) {
      List<Waiting<Q, R>> taken = batch;
      if (gathering == Gathering.BRIEFLY) {
        environment.start("batch", () -> send(taken));
      } else {
        send(taken);
      }
    }
  }

  private void send(List<Waiting<Q, R>> batch) {
    try {
      List<R> replies = call.apply(batch.stream().map(Waiting::request).toList());
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).reply().complete(replies.get(i));
      }
    } catch (RuntimeException e) {
      batch.forEach(it -> it.reply().completeExceptionally(e));
    }
  }
}
