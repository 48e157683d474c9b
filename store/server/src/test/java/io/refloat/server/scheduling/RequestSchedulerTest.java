package io.refloat.server.scheduling;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Deadline;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestSchedulerTest {
  @Test
  void aStarvedServerOpensItsShardsBeforeItTakesOnABacklog() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.driver();
          var scheduler =
              new RequestScheduler(node, new MemoryBudget(node, 32 << 20), Runnable::run);
          Flow flow = Admissions.flowOf(scheduler, Caller.NAMELESS, 1);
          int usualCredit = scheduler.credit(flow);
          var begun = new AtomicInteger();
          Supplier<Runnable> coldRead =
              () -> {
                begun.incrementAndGet();
                return new CompletableFuture<Runnable>().join();
              };
          simulation.showSlowdown(10);
          scheduler.yieldToRecovery(true);
          for (int i = 0; i < 100; i++) {
            scheduler.await(flow, 0, Deadline.after(node, ofMinutes(1)), coldRead, () -> {});
          }
          node.sleep(ofSeconds(1));
          assertThat(begun).hasValueBetween(1, 4);
          assertThat(scheduler.credit(flow)).isLessThan(usualCredit / 10);

          scheduler.yieldToRecovery(false);
          node.sleep(ofSeconds(1));
          assertThat(begun)
              .as("reads that have begun, with the shards open")
              .hasValueGreaterThan(40);
          assertThat(scheduler.credit(flow)).isEqualTo(usualCredit);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onAStarvedServerReadsThatNeverWaitLetOtherThreadsRun(boolean stillRecovers) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.driver();
          var scheduler =
              new RequestScheduler(node, new MemoryBudget(node, 32 << 20), Runnable::run);
          Flow flow = Admissions.flowOf(scheduler, Caller.NAMELESS, 1);
          var done = new AtomicInteger();
          Supplier<Runnable> cachedRead =
              () -> {
                node.leap(ofMillis(10));
                return done::incrementAndGet;
              };
          simulation.showSlowdown(10);
          scheduler.yieldToRecovery(true);
          scheduler.yieldToRecovery(stillRecovers);
          for (int i = 0; i < 1_000; i++) {
            scheduler.await(flow, 0, Deadline.after(node, ofMinutes(1)), cachedRead, () -> {});
          }
          long start = node.nanos();
          node.sleep(ofMillis(0));

          assertThat(node.since(start)).isLessThan(ofSeconds(2));
          simulation.await("all are done", ofMinutes(1), () -> done.get() == 1_000);
        });
  }

  /** Reads that came back at once would keep a carrier's queue full, and give way to nobody. */
  @Test
  void aReadThatGivesWayOnAStarvedServerLeavesAGapForOtherQueues() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.driver();
          var scheduler =
              new RequestScheduler(node, new MemoryBudget(node, 32 << 20), Runnable::run);
          Flow flow = Admissions.flowOf(scheduler, Caller.NAMELESS, 1);
          simulation.showSlowdown(10);
          node.leap(ofSeconds(1));
          long start = node.nanos();
          var gap = new CompletableFuture<Duration>();

          scheduler.await(
              flow,
              0,
              Deadline.after(node, ofMinutes(1)),
              () -> () -> gap.complete(node.since(start)),
              () -> {});

          assertThat(gap.join()).isGreaterThanOrEqualTo(Duration.ofNanos(100_000));
        });
  }
}
