package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RefloatClient;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.protocol.Address;
import io.refloat.protocol.wave.WaveRequest;
import io.refloat.protocol.wave.WavesGrpc;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.maintenance.FlushThresholds;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Racks fall silent for about as long as a verdict takes, go on writing, and often die soon after.
 * So heirs have loaded shards from drafts and seals that are out of date. Relays also pass each
 * wave on a second time, up to 20 s late. The main seeds seldom get to either.
 */
class WaveringRacksTest {
  private static final Duration PATIENCE = ofSeconds(70);
  private static final int SHARDS = 24;
  private static final int WRITES_PER_SECOND = 150;
  private static final int ROUNDS = 8;

  static LongStream seeds() {
    long first = Long.getLong("refloat.seed", 0);
    return LongStream.range(first, first + Integer.getInteger("refloat.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noWriteIsLostAndNoReadIsStale(long seed) {
    Simulation.run(seed, simulation -> new Run(simulation).perform(seed));
  }

  private static final class Run {
    private final SimulatedNode driver;
    private final RandomGenerator random;
    private final Links links;
    private final Knobs knobs;
    private final SimulatedStore store;
    private int lateCommands;

    Run(Simulation simulation) {
      driver = simulation.driver();
      random = simulation.random();
      links = simulation.links();
      knobs =
          new Knobs(
              6,
              2,
              SHARDS,
              WRITES_PER_SECOND,
              false,
              ofSeconds(2),
              new FlushThresholds(16 << 20, 32 << 10, 32 << 10, ofSeconds(random.nextInt(1, 20))),
              250_000,
              ofMillis(random.nextInt(1, 10)),
              PATIENCE,
              ofMillis(500),
              PATIENCE,
              new CheckpointPolicy(1, ofMillis(random.nextInt(100, 3_000))),
              16 << 20);
      store = new SimulatedStore(simulation, knobs);
      store.addFileNodes();
      store.storage.allowPreparedFences();
      store.wiretap.onWave(this::passOnAgainLater);
    }

    void perform(long seed) throws InterruptedException {
      RefloatClient client = store.connect(PATIENCE);
      driver.sleep(ofSeconds(8));
      LoadPlan plan = LoadPlan.of(seed, SHARDS, WRITES_PER_SECOND).withWritesPerRead(2);
      try (Load load = Load.create(driver, client, plan)) {
        load.startTraffic();
        load.startOperations(knobs.betweenOperations());
        long from = load.now();
        for (int round = 0; round < ROUNDS; round++) {
          driver.sleep(between(1_000, 6_000));
          strike(store.servers.get(random.nextInt(knobs.servers())), new Temptation(load, driver));
        }
        load.excuseOutages(new Window(from, load.now()));
        driver.sleep(ofSeconds(20));
        load.stop();

        assertThat(client.admin().status().getOfflineShards()).isZero();
        assertThat(load.verify().violations()).isEmpty();
        assertThat(lateCommands).isPositive();
      }
    }

    private void strike(Member<?> victim, Temptation temptation) throws InterruptedException {
      List<Member<?>> rack = store.rackOf(victim);
      temptation.offer(victim.host, ofSeconds(2));
      silence(rack, between(80, 400));
      if (random.nextInt(4) > 0) {
        driver.sleep(between(10, 1_000));
        if (random.nextBoolean()) {
          victim.kill();
          driver.sleep(between(10, 1_000));
          victim.heal();
        } else {
          silence(rack, between(400, 1_500));
        }
      }
    }

    /** Unless it is paused, clients and storage still reach it. */
    private void silence(List<Member<?>> rack, Duration lasting) throws InterruptedException {
      boolean pauses = random.nextInt(3) == 0;
      for (Member<?> member : rack) {
        if (pauses) {
          member.process().pause();
        }
        for (Member<?> other : store.all()) {
          if (!rack.contains(other)) {
            links.cut(member.host, other.host);
            links.cut(other.host, member.host);
          }
        }
      }
      driver.sleep(lasting);
      links.heal();
      rack.forEach(Member::heal);
    }

    private void passOnAgainLater(Address relay, WaveRequest wave) {
      driver.after(
          between(20, 20_000),
          () -> {
            var _ = driver.network().call(relay, WavesGrpc.getPassMethod(), wave, PATIENCE);
            for (var shared : wave.getSharedList()) {
              lateCommands += shared.getCommand().getDeadLogsCount();
            }
          });
    }

    /** Each order of magnitude is as likely. */
    private Duration between(int leastMillis, int mostMillis) {
      return ofMillis(
          (long) Math.exp(random.nextDouble(Math.log(leastMillis), Math.log(mostMillis))));
    }
  }
}
