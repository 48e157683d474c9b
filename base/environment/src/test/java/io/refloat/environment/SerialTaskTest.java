package io.refloat.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SerialTaskTest {
  private static final int CALLS = 100_000;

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
