package io.refloat.drill.simulated;

import io.refloat.simulation.Simulation;
import java.time.Duration;

/** Some cases of {@link RunningTimeTest}, which runs them all on each kind of storage. */
interface TimeCases {
  Machines.Storage storage();

  default void run(int machines, Duration maxAge, TimedCluster.Script script) {
    Simulation.run(
        1,
        simulation ->
            script.run(
                new TimedCluster(
                    simulation, new Machines(simulation, machines, storage()), maxAge)));
  }
}
