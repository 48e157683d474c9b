package io.refloat.server.scheduling;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
          for (String task : List.of("9a", "3b", "9c", "1d", "3e")) {
            long deadline = now + ofSeconds(task.charAt(0) - '0').toNanos();
            queue.submit(
                1,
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
          var never = new CompletableFuture<Runnable>();
          for (int i = 0; i < 8; i++) {
            queue.submit(1, 0, _ -> never.join());
          }
          queue.resize(4);

          queue.submit(1, 0, _ -> never.join());
          queue.submit(2, 0, _ -> () -> {});

          assertThat(queue.hasWaiting(1)).isTrue();
          assertThat(queue.hasWaiting(2)).isFalse();
        });
  }
}
