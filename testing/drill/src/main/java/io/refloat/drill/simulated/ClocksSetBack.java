package io.refloat.drill.simulated;

import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * Sets every wall clock an hour back, for so long that the cluster's time follows, which no other
 * fault makes it do. Then it restarts everything, under load. Only the timestamps that each shard
 * remembers keep its new writes above its old ones.
 */
record ClocksSetBack(SimulatedStore store, Knobs knobs) {
  private static final Duration BY = Duration.ofHours(1);
  private static final Duration BEFORE = Duration.ofSeconds(3);
  private static final Duration STEP_WITHIN = Duration.ofSeconds(10);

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
    setClocksBack();
    driver.sleep(knobs.timeouts().clockSettling().minus(BEFORE));
    try (Load load = Load.create(driver, store.connect(DrillClients.OPTIONS.timeout()), plan)) {
      load.startTraffic();
      load.startOperations(knobs.betweenOperations());
      store.simulation.await("the time has gone back", STEP_WITHIN, this::timeFollowsTheClocks);
      store.all().forEach(Member::kill);
      store.all().forEach(Member::revive);
      setClocksBack();
      driver.sleep(knobs.timeouts().clockCatchUp().plus(AFTER));
      return load.verify();
    }
  }

  private void setClocksBack() {
    long truth = store.simulation.driver().wallMicros();
    for (Member<?> member : store.all()) {
      Duration error = Duration.of(member.process().wallMicros() - truth, ChronoUnit.MICROS);
      member.process().jumpClock(BY.plus(error).negated());
    }
  }

  private boolean timeFollowsTheClocks() {
    return store.servers.stream()
        .allMatch(it -> Math.abs(it.process().metrics().value("refloat_clock_skew_seconds")) < 5);
  }
}
