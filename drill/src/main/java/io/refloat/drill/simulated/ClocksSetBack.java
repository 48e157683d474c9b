package io.refloat.drill.simulated;

import io.refloat.client.ClientOptions;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;

/**
 * Restarts everything under load, with every wall clock an hour behind. No node is left to remember
 * the cluster's time, so it goes back, which no other fault makes it do. Only the timestamps that
 * each shard remembers then keep its new writes above its old ones.
 */
record ClocksSetBack(SimulatedStore store, Knobs knobs) {
  private static final Duration BY = Duration.ofHours(1);
  private static final Duration BEFORE = Duration.ofSeconds(3);

  /** Long enough for shards to come back, and then to be flushed and opened again by operations. */
  private static final Duration AFTER = Duration.ofSeconds(10);

  private static final int WRITES_PER_SECOND = 40;

  /** Begins on a whole cluster, with a table of its own, and returns the check of its record. */
  LoadReport run() throws InterruptedException {
    SimulatedNode driver = store.simulation.driver();
    LoadPlan plan =
        LoadPlan.of(store.simulation.random().nextLong(), knobs.shards(), WRITES_PER_SECOND)
            .withWritesPerRead(2)
            .withTable("behind");
    try (Load load = Load.create(driver, store.connect(ClientOptions.DEFAULT.timeout()), plan)) {
      load.startTraffic();
      load.startOperations(knobs.betweenOperations());
      driver.sleep(BEFORE);
      store.all().forEach(Member::kill);
      for (Member<?> member : store.all()) {
        member.revive();
        member.process().jumpClock(BY.negated());
      }
      driver.sleep(AFTER);
      return load.verify();
    }
  }
}
