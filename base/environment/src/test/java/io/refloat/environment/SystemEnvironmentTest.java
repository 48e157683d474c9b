package io.refloat.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SystemEnvironmentTest {
  private static final Duration BRIEF = Duration.ofMillis(5);
  private static final Duration LONG = Duration.ofSeconds(60);

  private final Environment environment = Environment.system();

  @Test
  void aDedicatedThreadWaitsWithoutTheThreadOfTheAlarms() throws Exception {
    var released = new CompletableFuture<Boolean>();
    environment.after(Duration.ZERO, released::join);
    try {
      var signal = new Signal(environment);
      long start = environment.nanos();
      boolean wasRaised =
          onADedicatedThread(
              () -> {
                environment.sleep(BRIEF);
                return signal.await(BRIEF);
              });

      assertThat(wasRaised).isFalse();
      assertThat(environment.since(start)).isGreaterThanOrEqualTo(BRIEF.multipliedBy(2));
    } finally {
      released.complete(true);
    }
  }

  @Test
  void suchAThreadMissesNoSignal() throws Exception {
    var ping = new Signal(environment);
    var pong = new Signal(environment);
    environment.startDedicated(
        "echo",
        new FutureTask<>(
            () -> {
              for (int round = 0; round < 200; round++) {
                awaitRaised(ping);
                pong.raise();
              }
              return true;
            }));

    int rounds =
        onADedicatedThread(
            () -> {
              int round = 0;
              for (; round < 200; round++) {
                ping.raise();
                awaitRaised(pong);
              }
              return round;
            });

    assertThat(rounds).isEqualTo(200);
  }

  @Test
  void aPollNeverWaitsLongerThanItsPeriodNorMuchLess() {
    Duration period = Duration.ofNanos(4_000);
    for (int i = 0; i < 10_000; i++) {
      assertThat(environment.untilRound(period)).isBetween(Duration.ofNanos(3_000), period);
    }
  }

  /** A wait may end for no reason. */
  private static void awaitRaised(Signal signal) throws InterruptedException {
    boolean raised;
    do {
      raised = signal.await(LONG.multipliedBy(2));
    } while (!raised);
  }

  private <T> T onADedicatedThread(Callable<T> work) throws Exception {
    var task = new FutureTask<>(work);
    environment.startDedicated("waiter", task);
    return task.get(LONG.toSeconds(), TimeUnit.SECONDS);
  }
}
