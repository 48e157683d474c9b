package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RefloatClient;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.maintenance.FlushThresholds;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Overload must not outlast its cause. One server, under the chaos drill's load and thresholds,
 * comes back from an outage to storage that is slow for two minutes. It used to stay behind for
 * good once storage was quick enough again, though it kept up with that same storage if it had
 * never fallen behind.
 */
class SlowStorageTest {
  private static final long SEED = Long.getLong("seed", 2);
  private static final Duration SLOW = ofMillis(500);
  private static final Duration HEALED = ofMillis(100);
  private static final Duration PATIENCE = ofSeconds(70);
  private static final int SHARDS = 24;
  private static final int WRITES_PER_SECOND = 500;
  private static final Knobs CHAOS =
      new Knobs(
          1,
          1,
          SHARDS,
          WRITES_PER_SECOND,
          true,
          ofSeconds(2),
          new FlushThresholds((256 << 20) * 3L / 10, 8 << 20, 1 << 20, ofSeconds(4)),
          250_000,
          ofMillis(1),
          PATIENCE,
          PATIENCE,
          PATIENCE,
          new CheckpointPolicy(16 << 10, ofMillis(250)),
          16 << 10);

  private Duration fileReads = Duration.ZERO;

  @Test
  void aBacklogFromSlowStorageIsWorkedOffAndNoRequestWaitsAMinute() {
    Simulation.run(
        SEED,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          var store = new SimulatedStore(simulation, CHAOS);
          Member<?> server = store.servers.getFirst();
          server.tripwire = (call, _) -> delay(server.process(), call);
          try (Load load = startLoad(store)) {
            driver.sleep(ofSeconds(40));
            server.kill();
            driver.sleep(ofSeconds(35));
            fileReads = SLOW;
            server.revive();
            long back = load.now();
            driver.sleep(Duration.ofMinutes(2));
            fileReads = HEALED;
            driver.sleep(ofSeconds(10));
            long healed = load.now();
            driver.sleep(ofSeconds(30));
            load.stop();
            fileReads = Duration.ZERO;

            judge(load.verify(), back, healed);
          }
        });
  }

  private static void judge(LoadReport report, long back, long healed) {
    Latencies later = report.latencies(call -> call.invoked() >= back);
    assertThat(later.longest()).isLessThan(ofSeconds(60));
    assertThat(later.failed()).as("failed, or refused to keep the others' waits short").isZero();
    assertThat(report.latencies(call -> call.invoked() >= healed).longest())
        .isLessThan(ofSeconds(5));
    assertThat(report.violations()).isEmpty();
  }

  private static Load startLoad(SimulatedStore store) throws InterruptedException {
    SimulatedNode driver = store.simulation.driver();
    RefloatClient client = store.connect(PATIENCE);
    while (client.admin().status().getServersCount() == 0) {
      driver.sleep(ofMillis(100));
    }
    driver.sleep(ofSeconds(1));
    var plan = LoadPlan.of(SEED, SHARDS, WRITES_PER_SECOND).withWritesPerRead(3).withRowBytes(400);
    Load load = Load.create(driver, client, plan);
    load.fill(List.of(load.shards().stream().map(Load::rowsOf).toList()), 100_000, 400);
    load.startTraffic();
    return load;
  }

  /** Only latency changes: storage takes any number of calls at once. */
  private boolean delay(SimulatedNode caller, Faults.Call call) {
    if (!fileReads.isZero()) {
      long mean = (call == Faults.Call.READ_FILE ? fileReads : HEALED).toNanos();
      try {
        caller.sleep(Duration.ofNanos(caller.random().nextLong(2 * mean)));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    return false;
  }
}
