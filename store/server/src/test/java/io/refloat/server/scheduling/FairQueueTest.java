package io.refloat.server.scheduling;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairQueueTest {
  @Test
  void aBacklogIsServedByItsDeadlinesAndThenInTheOrderOfArrival() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.node("server");
          var queue = new FairQueue("test", node, 0, work -> node.start("test", work));
          var served = new ArrayList<String>();
          long now = node.nanos();
          FairQueue.Line line = new Flows(node).of(Caller.NAMELESS, 1).forStorage;
          for (String task : List.of("9a", "3b", "9c", "1d", "3e")) {
            long deadline = now + ofSeconds(task.charAt(0) - '0').toNanos();
            queue.submit(
                line,
                deadline,
                _ -> {
                  served.add(task);
                  return () -> {};
                });
          }

          queue.resize(1);
          simulation.await("all are served", ofSeconds(1), () -> served.size() == 5);

          assertThat(served).containsExactly("1d", "3b", "3e", "9a", "9c");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 32})
  void aCallerOfLowPriorityGetsAnEighthOfWhatOneOtherDoes(int atOnce) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.node("server");
          var queue = new FairQueue("test", node, 4, work -> node.start("test", work));
          var flows = new Flows(node);
          var ofLow =
              keepBusy(queue, flows.of(new Caller("job", Caller.Priority.LOW), 1), atOnce, node);
          var ofOther = keepBusy(queue, flows.of(Caller.NAMELESS, 1), 32, node);

          simulation.driver().sleep(ofSeconds(2));

          assertThat((double) ofOther.get() / ofLow.get()).isBetween(7.0, 9.0);
          assertThat(ofOther.get() + ofLow.get())
              .as("with the slots as busy")
              .isBetween(2_900, 4_000);
        });
  }

  /** Counts its tasks, each of which takes 2 ms. */
  private static AtomicInteger keepBusy(
      FairQueue queue, Flow flow, int atOnce, SimulatedNode node) {
    var served = new AtomicInteger();
    var task =
        new FairQueue.Task() {
          @Override
          public Runnable run(boolean queued) {
            try {
              node.sleep(Duration.ofMillis(2));
            } catch (InterruptedException e) {
              throw new IllegalStateException(e);
            }
            flow.charge(1_000 * Cost.ITEM, node.nanos());
            served.incrementAndGet();
            return () -> queue.submit(flow.forStorage, 0, this);
          }
        };
    for (int i = 0; i < atOnce; i++) {
      queue.submit(flow.forStorage, 0, task);
    }
    return served;
  }

  @Test
  void aTableThatHoldsTooManySlotsAfterAResizeShutsNoOtherOut() {
    Simulation.run(
        1,
        simulation -> {
          var queue =
              new FairQueue(
                  "storage",
                  simulation.driver(),
                  16,
                  work -> simulation.driver().start("test", work));
          var flows = new Flows(simulation.driver());
          FairQueue.Line one = flows.of(Caller.NAMELESS, 1).forStorage;
          FairQueue.Line other = flows.of(Caller.NAMELESS, 2).forStorage;
          var never = new CompletableFuture<Runnable>();
          for (int i = 0; i < 8; i++) {
            queue.submit(one, 0, _ -> never.join());
          }
          queue.resize(4);

          queue.submit(one, 0, _ -> never.join());
          queue.submit(other, 0, _ -> () -> {});

          assertThat(one.hasWaiting()).isTrue();
          assertThat(other.hasWaiting()).isFalse();
        });
  }
}
