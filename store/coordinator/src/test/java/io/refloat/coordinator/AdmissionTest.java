package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.control.ShardCommand;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Splits, merges and moves take few shards offline at a time, and a stuck one starves no other. */
class AdmissionTest {
  private static final int SHARDS = 400;

  /** A split has two children, and each server or the cluster may be one merge over its limit. */
  @ParameterizedTest
  @CsvSource({"2, 68", "12, 130"})
  void aBurstOfOperationsKeepsFewShardsOffline(int servers, int mostOffline) {
    SimulatedCluster.run(
        1,
        2,
        servers,
        cluster -> {
          createWideTable(cluster);
          long hold = cluster.submit(Ask.hold("wide").setDeadlineMillis(5_000));
          for (int i = 0; i < SHARDS - 4; i += 4) {
            cluster.submit(Ask.split("wide", key(i) + "m"));
            cluster.submit(Ask.merge("wide", key(i + 1)));
            cluster.submit(Ask.move("wide", key(i + 3), "s0"));
          }
          cluster.awaitEnd(hold);

          var offline = new ArrayList<Integer>();
          for (var status = cluster.status();
              status.getRunningOperations() > 0;
              status = cluster.status()) {
            offline.add(status.getOfflineShards());
            if (offline.size() == 3) {
              cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
            }
          }
          assertThat(offline).hasSizeGreaterThan(3).allMatch(count -> count <= mostOffline);
          assertThat(cluster.status().getShards()).isEqualTo(24 + SHARDS);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  /**
   * As in {@code drill stuck-lock} on four cores, whose servers together take 35 ms for each flush,
   * close or open.
   */
  @Test
  @KnownBug(id = "N52", failsWith = "[the time that 10,000 would take]")
  void tenThousandOperationsOnFewProcessorsEndWithinTenMinutes() {
    SimulatedCluster.run(
        1,
        1,
        12,
        cluster -> {
          createWideTable(cluster);
          var ends = new LinkedHashMap<List<?>, Duration>();
          cluster.world.stalling =
              command -> {
                Duration now = cluster.simulation.elapsed();
                List<?> step = List.of(command.getEpoch(), command.hasFlush(), command.hasClose());
                Duration free = ends.isEmpty() ? now : ends.lastEntry().getValue();
                Duration turn = Collections.max(List.of(now, free));
                return now.compareTo(ends.computeIfAbsent(step, _ -> turn.plusMillis(35))) < 0;
              };
          Duration start = cluster.simulation.elapsed();
          List<Long> splits =
              IntStream.range(0, SHARDS)
                  .mapToObj(i -> cluster.submit(Ask.split("wide", key(i) + "m")))
                  .toList();
          for (long split : splits) {
            cluster.awaitEnd(split);
          }

          assertThat(cluster.simulation.elapsed().minus(start).multipliedBy(10_000 / SHARDS))
              .as("the time that 10,000 would take")
              .isLessThan(Duration.ofMinutes(10));
        });
  }

  @Test
  void aSplitWaitsWhileASlowClusterWorksOffARecoveryButNotForEver() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.logStalled = Duration.ofMillis(200));
          cluster.sleep(Duration.ofSeconds(3));
          cluster.restartServer(0);
          cluster.sleep(Duration.ofSeconds(2));

          long split = cluster.submit(Ask.split("t", "bb"));
          cluster.sleep(Duration.ofSeconds(20));
          assertThat(cluster.operation(split).getEndedMicros()).isZero();
          assertThat(cluster.status().getOfflineShards()).isZero();

          assertThat(cluster.await("it ends", () -> cluster.operation(split).getEndedMicros() > 0))
              .isLessThan(Duration.ofSeconds(10));
        });
  }

  @Test
  void operationsWhoseFlushesNeverEndHoldUpOthersOnlyForSeconds() {
    SimulatedCluster.run(
        1,
        1,
        1,
        cluster -> {
          createWideTable(cluster);
          long lastOfT = cluster.shardAt("x").getShardId();
          cluster.world.stalling = it -> it.hasFlush() && it.getShardId() > lastOfT;
          IntStream.range(0, 20).forEach(i -> cluster.submit(Ask.split("wide", key(i) + "m")));

          long other = cluster.submit(Ask.split("t", "bb"));
          assertThat(cluster.await("it ends", () -> cluster.operation(other).getEndedMicros() > 0))
              .isLessThan(Duration.ofSeconds(6));
          assertThat(cluster.status().getOfflineShards()).isZero();
          cluster.world.stalling = _ -> false;
        });
  }

  @Test
  void aFloodOfOperationsOnOneTableDoesNotStarveAnother() {
    SimulatedCluster.run(
        1,
        1,
        1,
        cluster -> {
          createWideTable(cluster);
          long hold = cluster.submit(Ask.hold("wide").setDeadlineMillis(5_000));
          List<Long> flood =
              IntStream.range(0, SHARDS)
                  .mapToObj(i -> cluster.submit(Ask.split("wide", key(i) + "m")))
                  .toList();
          cluster.awaitEnd(hold);

          long other = cluster.submit(Ask.split("t", "bb"));
          cluster.awaitEnd(other);
          for (long split : flood) {
            cluster.awaitEnd(split);
          }

          long ended = cluster.operation(other).getEndedMicros();
          assertThat(
                  flood.stream()
                      .filter(it -> cluster.operation(it).getEndedMicros() <= ended)
                      .count())
              .isLessThan(SHARDS / 4);
        });
  }

  @Test
  void norDoesOneThatIsSpreadOverManyTables() {
    SimulatedCluster.run(
        1,
        1,
        1,
        cluster -> {
          int tables = 120;
          var flood = new ArrayList<Long>();
          var holds = new ArrayList<Long>();
          for (int table = 0; table < tables; table++) {
            cluster.complete(Ask.create("t" + table, ""));
          }
          Duration release = cluster.simulation.elapsed().plusSeconds(5);
          for (int table = 0; table < tables; table++) {
            int millis = (int) release.minus(cluster.simulation.elapsed()).toMillis();
            holds.add(cluster.submit(Ask.hold("t" + table).setDeadlineMillis(millis)));
            for (int i = 0; i < 4; i++) {
              flood.add(cluster.submit(Ask.split("t" + table, key(i))));
            }
          }
          cluster.awaitEnd(holds.getLast());

          long other = cluster.submit(Ask.split("t", "bb"));
          long ended = cluster.awaitEnd(other).getEndedMicros();
          int before = 0;
          for (long split : flood) {
            before += cluster.awaitEnd(split).getEndedMicros() <= ended ? 1 : 0;
          }
          assertThat(before).isLessThan(tables * 3 / 4);
        });
  }

  @Test
  void aMergeAcrossTwoServersGetsItsTurnWhileAFloodKeepsBothFull() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          createWideTable(cluster);
          cluster.complete(Ask.move("t", "b", "s0"));
          cluster.complete(Ask.move("t", "c", "s1"));
          long hold = cluster.submit(Ask.hold("wide").setDeadlineMillis(10_000));
          var flood = new ArrayList<Long>();
          for (int i = 0; i < 2 * SHARDS; i++) {
            flood.add(cluster.submit(Ask.split("wide", key(i % SHARDS) + i)));
          }
          cluster.awaitEnd(hold);

          long ended = cluster.awaitEnd(cluster.submit(Ask.merge("t", "b"))).getEndedMicros();
          int before = 0;
          for (long split : flood) {
            before += cluster.awaitEnd(split).getEndedMicros() <= ended ? 1 : 0;
          }
          assertThat(before).isLessThan(flood.size() / 4);
          assertThat(cluster.shardAt("b")).isEqualTo(cluster.shardAt("c"));
        });
  }

  @Test
  void aRecoveryDoesNotQueueBehindOperations() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          createWideTable(cluster);
          cluster.world.stalling = ShardCommand::hasFlush;
          IntStream.range(0, SHARDS).forEach(i -> cluster.submit(Ask.split("wide", key(i) + "m")));

          cluster.servers.get(0).node.kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(1));
          cluster.world.stalling = _ -> false;
        });
  }

  @Test
  void aServerThatWorksOffItsClosesSlowlyIsNotEvictedForHowManyItWasGiven() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer owner = cluster.ownerOf("m");
          List<ShardState> shards =
              cluster.image().shards().stream()
                  .filter(it -> it.server().value() == owner.standIn().incarnation)
                  .toList();
          var held = shards.stream().map(it -> it.id().value()).collect(Collectors.toSet());
          cluster.world.stalling = it -> it.hasClose() && held.contains(it.getShardId());
          for (ShardState shard : shards) {
            String key = new String(shard.range().start().bytes(), StandardCharsets.UTF_8);
            cluster.submit(Ask.split("t", key + "a"));
            cluster.sleep(Duration.ofMillis(200));
          }

          for (ShardState shard : shards) {
            cluster.sleep(Duration.ofSeconds(3));
            held.remove(shard.id().value());
          }
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  private static void createWideTable(SimulatedCluster cluster) throws InterruptedException {
    var create = Ask.create("wide", "");
    IntStream.range(1, SHARDS)
        .forEach(i -> create.getCreateTableBuilder().addSplitKeys(ByteString.copyFromUtf8(key(i))));
    cluster.complete(create);
  }

  private static String key(int shard) {
    return "" + (char) ('a' + shard / 20) + (char) ('a' + shard % 20);
  }
}
