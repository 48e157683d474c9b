package io.refloat.procedure.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.runner.Fleet.Member;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowReadBackTest {
  /** Longer than a process that has resigned waits before it saves its state from memory. */
  private static final Duration REPLAY = Duration.ofSeconds(8);

  @Test
  void aLoneProcessThatResignsOnFullDisksComesBackHoweverLongItsReplayTakes() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member lone = fleet.startActive("a");
          fleet.storage.setCapacity(1 << 30);
          fleet.storage.leaveFree(0);
          lone.storage()
              .inject(
                  (call, name) ->
                      call == Call.LIST && name.contains("snapshot")
                          ? new Fate.Succeed(REPLAY, Duration.ZERO)
                          : Fate.PROMPT);

          lone.runner().engine().resign("it hears no server");
          fleet.pass(Duration.ofMinutes(1));

          assertThat(lone.isActive()).isTrue();
          assertThat(lone.notes()).containsExactly("by a");
        });
  }
}
