package io.refloat.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadConcurrencyTest {
  /** Real threads, since it is the JVM's count of them that must be right. */
  @Test
  void slotsFallWhileThreadsQueueForAProcessorAndReturnAfterwards() throws InterruptedException {
    Environment environment = Environment.system();
    var concurrency = new ReadConcurrency(environment);
    var done = new AtomicBoolean();
    Runnable compute =
        () -> {
          while (!done.get()) {
            Thread.onSpinWait();
          }
        };
    var threads =
        IntStream.range(0, 20 * environment.processors())
            .mapToObj(_ -> environment.start("busy", compute))
            .toList();
    try {
      IntStream.range(0, 200).forEach(_ -> concurrency.afterARead());
    } finally {
      done.set(true);
    }
    assertThat(concurrency.slots()).isEqualTo(Math.min(16 * environment.processors(), 512));

    for (Thread thread : threads) {
      thread.join();
    }
    IntStream.range(0, 100).forEach(_ -> concurrency.afterAWhile());
    assertThat(concurrency.slots()).isEqualTo(ReadConcurrency.MOST_SLOTS);
  }
}
