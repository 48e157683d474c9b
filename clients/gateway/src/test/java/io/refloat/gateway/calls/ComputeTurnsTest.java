package io.refloat.gateway.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ComputeTurns;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ComputeTurnsTest {
  private static final int CALLS = 16;
  private static final int TURNS_EACH = 5;

  private record Turn(int call, long beganNanos) {}

  /** Calls that woke together would keep a carrier's queue full. */
  @Test
  void costlyCallsWakeOneAtATimeAndNoneIsPassedOver() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode gateway = simulation.driver();
          var turns = new ComputeTurns(gateway);
          var taken = new ArrayList<Turn>();
          for (int i = 0; i < CALLS; i++) {
            int call = i;
            gateway.start(
                "call",
                () -> {
                  try {
                    for (int turn = 0; turn < TURNS_EACH; turn++) {
                      turns.await();
                      taken.add(new Turn(call, gateway.nanos()));
                    }
                  } catch (InterruptedException e) {
                    throw new AssertionError(e);
                  }
                });
          }
          simulation.await(
              "every turn", Duration.ofSeconds(1), () -> taken.size() == CALLS * TURNS_EACH);

          assertThat(taken).map(Turn::beganNanos).doesNotHaveDuplicates();
          assertThat(taken.subList(0, CALLS)).map(Turn::call).doesNotHaveDuplicates();
        });
  }
}
