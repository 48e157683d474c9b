package io.refloat.environment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
  private final TimerQueue alarms = new TimerQueue(TimerQueueTest::daemon, () -> {});

  @Test
  void aFullHeapDoesNotEndItsThread() {
    var later = new CompletableFuture<Boolean>();

    alarms.add(
        0,
        () -> {
          throw new OutOfMemoryError();
        });
    alarms.add(0, () -> later.complete(true));

    assertThat(later).succeedsWithin(Duration.ofSeconds(10));
  }

  @Test
  void actionsRunInOrderOfTimeNeverEarlyAndNotOnceCancelled() {
    List<String> ran = new CopyOnWriteArrayList<>();
    var held = new CompletableFuture<Void>();
    var lastRanAt = new CompletableFuture<Long>();
    long start = System.nanoTime();
    alarms.add(0, held::join);
    alarms.add(Long.MAX_VALUE, () -> ran.add("never"));
    alarms.add(-5, () -> ran.add("first"));
    alarms.add(0, () -> ran.add("cancelled")).cancel();
    alarms.add(0, () -> ran.add("second"));
    alarms.add(MILLISECONDS.toNanos(30), () -> lastRanAt.complete(System.nanoTime()));
    held.complete(null);

    assertThat(lastRanAt.join() - start).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(30));
    assertThat(ran).containsExactly("first", "second");
  }

  /** A lost wake-up would leave a caller waiting behind the alarm that never rings. */
  @Test
  void aSleepingQueueIsWokenByEveryEarlierAlarm() throws InterruptedException {
    alarms.add(Long.MAX_VALUE, () -> {});
    var done = new CountDownLatch(3);
    IntStream.range(0, 3)
        .forEach(
            caller ->
                daemon(
                        () -> {
                          for (int i = 0; i < 5_000; i++) {
                            var rang = new CompletableFuture<Void>();
                            alarms.add(i % 3 * 1_000L, () -> rang.complete(null));
                            rang.join();
                          }
                          done.countDown();
                        })
                    .start());
    done.await();
  }

  private static Thread daemon(Runnable work) {
    var thread = new Thread(work);
    thread.setDaemon(true);
    return thread;
  }
}
