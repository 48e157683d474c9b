package io.refloat.drill.bench;

import io.refloat.drill.WaitTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** How the benchmarks of a bare machine time their work. */
final class Workers {
  private Workers() {}

  interface Step {
    void take() throws IOException;
  }

  /** Runs {@code work} on several threads at once, and gives the sum of their counts a second. */
  static double perSecond(int threads, Callable<Long> work)
      throws InterruptedException, ExecutionException {
    try (var pool = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      long start = System.nanoTime();
      long sum = 0;
      for (Future<Long> count : pool.invokeAll(Collections.nCopies(threads, work))) {
        sum += count.get();
      }
      return sum * 1e9 / (System.nanoTime() - start);
    }
  }

  /** Takes {@code step} until {@code duration} is over, at least once, and says how often. */
  static long repeat(Duration duration, WaitTimes waits, Step step) throws IOException {
    long start = System.nanoTime();
    long now = start;
    long count = 0;
    do {
      long before = now;
      step.take();
      now = System.nanoTime();
      waits.record(before, now);
      count++;
    } while (now - start < duration.toNanos());
    return count;
  }

  static long mega(double amount) {
    return Math.round(amount / 1e6);
  }
}
