package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.coordinator.SimulatedCluster.Member;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.simulation.Links;
import io.refloat.simulation.Links.Weather;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random operations under random faults, on a network that loses, delays and repeats. Hazards 19 to
 * 21 are the weather here: late failures, repeated commands and stale answers. For more seeds, give
 * {@code -Drefloat.seeds=N}.
 */
class RandomFaultsTest {
  private static final int ROUNDS = 60;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("refloat.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noWriteIsLostAndEverythingEndsAndServesAgain(long seed) {
    SimulatedCluster.run(
        seed,
        2,
        5,
        cluster -> {
          RandomGenerator random = cluster.simulation.random();
          Links links = cluster.simulation.links();
          links.set(new Weather(0.005, 0.03, 0.03, Duration.ofSeconds(2)));
          for (int round = 0; round < ROUNDS; round++) {
            SubmitRequest.Builder request = anyOperation(random);
            cluster.simulation.driver().start("operator", () -> submit(cluster, request));
            cluster.sleep(Duration.ofMillis(random.nextInt(60)));
            strike(cluster, random);
            cluster.sleep(Duration.ofMillis(random.nextInt(700)));
          }
          links.set(Weather.CALM);
          heal(cluster);
          cluster.sleep(Duration.ofSeconds(15));
          // Only a shard that opens is checked for its edits, so have all of them open once more.
          IntStream.range(0, 5).forEach(cluster::restartServer);
          cluster.sleep(Duration.ofSeconds(5));
          assertThat(cluster.world.acknowledgedWrites()).isPositive();
        });
  }

  private static SubmitRequest.Builder anyOperation(RandomGenerator random) {
    String table = random.nextInt(4) == 0 ? "u" : "t";
    String key = Character.toString('k' + random.nextInt(4)) + (char) ('a' + random.nextInt(26));
    SubmitRequest.Builder request =
        switch (random.nextInt(12)) {
          case 0 -> Ask.create("u", "lm");
          case 1 -> Ask.drop("u");
          case 2 -> Ask.addFamily(table, key);
          case 3, 4, 5 -> Ask.split(table, key);
          case 6, 7, 8 -> Ask.merge(table, key);
          default -> Ask.move(table, key, "s" + random.nextInt(5));
        };
    return random.nextInt(4) == 0 ? request.setDeadlineMillis(1 + random.nextInt(100)) : request;
  }

  private static void submit(SimulatedCluster cluster, SubmitRequest.Builder request) {
    try {
      cluster.submit(request);
    } catch (StatusRuntimeException refused) {
      assertThat(refused.getStatus().getCode())
          .isIn(Status.Code.INVALID_ARGUMENT, Status.Code.NOT_FOUND, Status.Code.ALREADY_EXISTS);
    }
  }

  private static void strike(SimulatedCluster cluster, RandomGenerator random) throws Exception {
    int server = random.nextInt(cluster.servers.size());
    int coordinator = random.nextInt(cluster.coordinators.size());
    Member member = cluster.coordinators.get(coordinator);
    Links links = cluster.simulation.links();
    switch (random.nextInt(20)) {
      case 0, 1 -> cluster.restartServer(server);
      case 2 -> cluster.servers.get(server).node.pause();
      case 3 -> links.isolate("s" + server);
      case 4 -> links.cut("s" + server, member.node().host());
      case 5, 6 -> cluster.restartCoordinator(coordinator);
      case 7 -> member.node().pause();
      case 8 -> member.storage().inject(Faults.random(member.node(), Duration.ofMillis(20), 0.05));
      case 9, 10, 11 -> heal(cluster);
      default -> {}
    }
  }

  private static void heal(SimulatedCluster cluster) {
    cluster.simulation.links().heal();
    cluster.servers.forEach(server -> server.node.resume());
    for (Member member : cluster.coordinators) {
      member.storage().inject(Faults.NONE);
      member.node().resume();
    }
  }
}
