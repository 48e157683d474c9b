package io.refloat.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SerialTaskTest {
  private static final int CALLS = 100_000;

  @Test
  void callsShareOneTaskAndOneThatWasRefusedIsMadeAgain() {
    var queued = new ArrayDeque<Runnable>();
    var isFull = new AtomicBoolean(true);
    var runs = new AtomicInteger();
    Executor executor =
        attempt -> {
          if (isFull.getAndSet(false)) {
            throw new RejectedExecutionException();
          }
          queued.add(attempt);
        };
    var task = new SerialTask(executor, runs::incrementAndGet);

    assertThatThrownBy(task::schedule).isInstanceOf(RejectedExecutionException.class);
    task.schedule();
    task.schedule();

    assertThat(queued).hasSize(1);
    queued.remove().run();
    assertThat(runs).hasValue(1);
  }

  @Test
  void runsNeverOverlapAndOneFollowsTheLastCall() {
    var calls = new AtomicInteger();
    var running = new AtomicInteger();
    var wasAlone = new CompletableFuture<Boolean>();
    Runnable step =
        () -> {
          boolean alone = running.incrementAndGet() == 1;
          if (!alone || calls.get() == CALLS) {
            wasAlone.complete(alone);
          }
          running.decrementAndGet();
        };
    var task = new SerialTask(ForkJoinPool.commonPool(), step);

    IntStream.range(0, CALLS)
        .parallel()
        .forEach(
            call -> {
              calls.incrementAndGet();
              task.schedule();
            });

    assertThat(wasAlone).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
  }
}
