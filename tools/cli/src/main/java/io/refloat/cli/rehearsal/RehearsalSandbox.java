package io.refloat.cli.rehearsal;

import io.refloat.cli.frame.Logging;
import io.refloat.environment.Environment;
import io.refloat.monitoring.PrometheusMetrics;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;

/**
 * Keeps a {@link Rehearsal} from the node around it: it adds nothing to the log or the metrics, a
 * failure of one of its threads ends only the rehearsal, and none of them outlives it.
 */
public final class RehearsalSandbox {
  private static final Duration LONGEST = Duration.ofMinutes(1);

  /** A rack then has 2,000, and all of them take some 40 MB. */
  private static final int SHARDS_OF_RACKS = 12_000;

  private volatile CompletableFuture<Integer> outcome = new CompletableFuture<>();
  private final Set<Thread> busy = ConcurrentHashMap.newKeySet();

  /** Its metrics are of the same class as a node's, so that the code is compiled for those. */
  private final Environment environment = Environment.system(new PrometheusMetrics(), this::run);

  /** Returns at once. The result is how many recoveries were played. One play at a time. */
  public CompletableFuture<Integer> play(Rehearsal.Script script) {
    return play(() -> new Rehearsal(environment).play(script));
  }

  /** The same for a {@link RackRehearsal}. */
  public CompletableFuture<Integer> playRackLosses() {
    return play(() -> new RackRehearsal(environment).play(SHARDS_OF_RACKS));
  }

  private interface Play {
    int countRecoveries() throws InterruptedException;
  }

  private CompletableFuture<Integer> play(Play play) {
    outcome = new CompletableFuture<>();
    Environment.Alarm limit =
        environment.after(LONGEST, () -> outcome.completeExceptionally(new TimeoutException()));
    environment.startDedicated(
        "rehearsal",
        () -> {
          try {
            outcome.complete(play.countRecoveries());
          } catch (InterruptedException e) {
            outcome.completeExceptionally(e);
          }
        });
    return outcome.whenComplete(
        (_, _) -> {
          limit.cancel();
          busy.stream().filter(it -> !it.equals(Thread.currentThread())).forEach(Thread::interrupt);
        });
  }

  Environment environment() {
    return environment;
  }

  private void run(Runnable task) {
    busy.add(Thread.currentThread());
    try {
      Logging.silently(task);
    } catch (RuntimeException | Error e) {
      outcome.completeExceptionally(e);
    } finally {
      busy.remove(Thread.currentThread());
    }
  }
}
