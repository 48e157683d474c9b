package io.refloat.procedure.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.Leader;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.LabDomain;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BeginningTest {
  @Test
  void aLeaderThatCanNeverBeginStopsItsRunnerWithTheReason() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.node("a");
          var storage = new MemoryStorage(node);
          var runner =
              Runner.start(
                  node, storage, new LabDomain(), _ -> new Faulty(), RunnerSettings.named("a"));

          simulation.driver().sleep(Duration.ofMinutes(1));

          assertThat(runner.stopped()).isCompletedExceptionally();
          assertThat(runner.stopped().exceptionNow()).hasRootCauseMessage("a bug");
          assertThat(storage.generation(Fleet.LAYOUT.counter())).isLessThan(10);
        });
  }

  private static final class Faulty implements Leader<Lab, String, String> {
    @Override
    public void begin(Transaction<Lab, String, String> transaction) {
      throw new IllegalStateException("a bug");
    }

    @Override
    public void perform(List<String> effects) {}
  }
}
