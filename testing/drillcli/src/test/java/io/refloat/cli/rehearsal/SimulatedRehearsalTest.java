package io.refloat.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.simulation.Simulation;
import org.junit.jupiter.api.Test;

/** What a rehearsal does not run, a real loss has to link and compile. */
class SimulatedRehearsalTest {
  @Test
  void itsHeirsLoadEveryOrphanBeforeTheirCommand() {
    Simulation.run(
        1,
        simulation -> {
          var rehearsal = new Rehearsal(simulation.driver());

          rehearsal.play(new Rehearsal.Script(1, 12, 1, 8, 8, 0));

          assertThat(rehearsal.earlyShards()).isEqualTo(4);
        });
  }
}
