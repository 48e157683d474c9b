package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.maintenance.FlushThresholds;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Servers are killed and restarted every few seconds, while each call to storage takes seconds.
 * Whoever has just come back is idle, which is no reason to begin the others' work again.
 */
class SlowHeirsTest {
  private static final Duration PATIENCE = ofSeconds(70);
  private static final int SHARDS = 150;
  private static final Knobs KNOBS =
      new Knobs(
          5,
          1,
          SHARDS,
          20,
          true,
          ofSeconds(2),
          new FlushThresholds(64 << 20, 8 << 20, 1 << 20, ofSeconds(20)),
          250_000,
          ofMillis(1),
          PATIENCE,
          PATIENCE,
          PATIENCE,
          new CheckpointPolicy(16 << 10, ofMillis(250)),
          16 << 20);

  private final Map<ShardId, Outage> outages = new HashMap<>();
  private int leastMillisPerCall;

  /** It has the epochs that no death has ended. */
  private record Outage(long sinceNanos, Set<AssignmentEpoch> tries) {}

  @ParameterizedTest
  @CsvSource({"23, 1000", "20, 2000", "4, 3000"})
  void noShardIsTakenFromALiveHeirMoreThanTwice(long seed, int leastMillis) {
    Simulation.run(
        seed,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          var store = new SimulatedStore(simulation, KNOBS);
          store.servers.forEach(it -> it.tripwire = (call, _) -> delay(it.process(), call));
          RefloatClient client = store.connect(PATIENCE);
          driver.sleep(ofSeconds(8));
          try (Load load = Load.create(driver, client, LoadPlan.of(seed, SHARDS, 20))) {
            fill(load);
            driver.sleep(ofSeconds(25)); // until that is flushed
            fill(load);
            leastMillisPerCall = leastMillis;
            Thread kills = driver.start("kills", () -> killInRounds(store, seed));
            while (kills.isAlive() || !outages.isEmpty()) {
              driver.sleep(ofMillis(100));
              Coordinator active = store.coordinators.getFirst().running().orElseThrow();
              active.image().join().shards().forEach(it -> check(it, driver));
            }
          }
        });
  }

  private static void fill(Load load) throws InterruptedException {
    load.fill(List.of(load.shards().stream().map(Load::rowsOf).toList()), 1_500, 400);
  }

  private static void killInRounds(SimulatedStore store, long seed) {
    var random = new SplittableRandom(seed);
    try {
      for (int round = 0; round < 4; round++) {
        var all = new ArrayList<>(store.servers);
        Collections.shuffle(all, random);
        var victims = all.subList(0, random.nextInt(1, 4));
        victims.forEach(Member::kill);
        store.simulation.driver().sleep(ofMillis(random.nextInt(500, 5_000)));
        victims.forEach(Member::revive);
        store.simulation.driver().sleep(ofMillis(random.nextInt(2_000, 8_000)));
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private void check(ShardState shard, SimulatedNode clock) {
    if (shard.phase() == Phase.OPEN) {
      outages.remove(shard.id());
      return;
    }
    Outage outage =
        outages.computeIfAbsent(shard.id(), _ -> new Outage(clock.nanos(), new HashSet<>()));
    outage.tries().add(shard.epoch());
    shard.contents().bequests().forEach(it -> outage.tries().remove(it.epoch()));
    assertThat(outage.tries()).hasSizeLessThanOrEqualTo(3);
    assertThat(clock.since(outage.sinceNanos())).isLessThan(ofSeconds(60));
  }

  private boolean delay(SimulatedNode caller, Faults.Call call) {
    if (leastMillisPerCall > 0 && call != Faults.Call.APPEND) {
      try {
        caller.sleep(
            ofMillis(caller.random().nextLong(leastMillisPerCall, 3L * leastMillisPerCall)));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    return false;
  }
}
