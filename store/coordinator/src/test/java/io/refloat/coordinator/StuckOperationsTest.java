package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation ends even if its shard cannot open or flush, so that the table can be dropped. */
class StuckOperationsTest {
  @ParameterizedTest
  @ValueSource(strings = {"split", "merge", "move", "compact"})
  void oneOnAShardThatNoServerCanOpenIsRolledBack(String kind) {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          makeUnopenable(cluster, "m");
          long id = cluster.submit(request(kind));
          long drop = cluster.submit(Ask.drop("t"));
          cluster.sleep(Duration.ofSeconds(55));
          assertThat(cluster.operation(id).getState()).isEqualTo(Operation.State.RUNNING);

          assertThat(cluster.awaitEnd(id).getReason()).contains("is offline");
          assertThat(cluster.awaitEnd(drop).getState()).isEqualTo(Operation.State.COMPLETED);
        });
  }

  @Test
  void aSplitWhoseChildrenNoServerCanOpenCompletesAndTheyOpenWhenTheyCan() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.servers.forEach(server -> server.standIn().failing = it -> it.hasOpen());
          cluster.complete(Ask.split("t", "mm"));
          assertThat(cluster.status().getOfflineShards()).isEqualTo(2);
          cluster.servers.forEach(server -> server.standIn().failing = _ -> false);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAlterationPassesOverAShardThatNoServerCanOpen(boolean isTheOnlyShard) {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          if (isTheOnlyShard) {
            cluster.complete(Ask.drop("t"));
            cluster.complete(Ask.create("t", ""));
          }
          makeUnopenable(cluster, "m");
          cluster.complete(Ask.addFamily("t", "g"));
          cluster.servers.forEach(server -> server.standIn().failing = _ -> false);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"split", "compact"})
  void onFullDisksOneThatNeedsRoomGivesWayToTheDrop(String kind) {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.world.stalling = it -> it.hasFlush() || it.hasCompact();
          long id = cluster.submit(request(kind));
          long plain = cluster.submit(Ask.drop("t"));
          long drop = cluster.submit(Ask.drop("t").setPurge(true));
          cluster.sleep(Duration.ofMinutes(2));
          assertThat(cluster.operation(id).getState())
              .as("while it is only slow")
              .isEqualTo(Operation.State.RUNNING);

          cluster.world.space = new StorageSpace(StorageSpace.Level.EXHAUSTED, 0, "all are full");
          cluster.sleep(Duration.ofSeconds(10));
          assertThat(cluster.awaitEnd(id).getReason()).contains("storage is full");
          assertThat(cluster.awaitEnd(plain).getReason()).contains("undo", "--purge");
          assertThat(cluster.awaitEnd(drop).getState()).isEqualTo(Operation.State.COMPLETED);
        });
  }

  @Test
  void aDrainIsRolledBackThoughAShardThatItTookAwayCannotOpen() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          long id = cluster.shardAt("m").getShardId();
          String owner = cluster.ownerOf("m").name;
          cluster.servers.forEach(
              server -> server.standIn().failing = it -> it.hasOpen() && it.getShardId() == id);
          // Another of its shards cannot leave, or the drain would complete.
          long stuck =
              SimulatedCluster.shardsIn(cluster.map("t")).stream()
                  .filter(it -> it.getIncarnation() == cluster.shardAt("m").getIncarnation())
                  .mapToLong(ShardLocation::getShardId)
                  .filter(other -> other != id)
                  .max()
                  .orElseThrow();
          cluster.world.stalling = it -> it.hasFlush() && it.getShardId() == stuck;
          long drain = cluster.submit(Ask.drain(owner).setDeadlineMillis(20_000));
          cluster.sleep(Duration.ofSeconds(25));
          assertThat(cluster.status().getOfflineShards()).isOne();
          cluster.world.stalling = _ -> false;

          assertThat(cluster.awaitEnd(drain).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          cluster.servers.forEach(server -> server.standIn().failing = _ -> false);
        });
  }

  @Test
  void aDrainCompletesThoughARecoveryWaitsForAShardThatNoServerCanOpen() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          var other = cluster.otherThan(cluster.ownerOf("m"));
          makeUnopenable(cluster, "m");
          long drain = cluster.submit(Ask.drain(other.name));
          cluster.sleep(Duration.ofSeconds(30));

          assertThat(cluster.awaitEnd(drain).getState()).isEqualTo(Operation.State.COMPLETED);
          cluster.servers.forEach(server -> server.standIn().failing = _ -> false);
        });
  }

  private static SubmitRequest.Builder request(String kind) {
    return switch (kind) {
      case "split" -> Ask.split("t", "mm");
      case "merge" -> Ask.merge("t", "m");
      case "move" -> Ask.move("t", "m", "s2");
      default -> Ask.compact("t");
    };
  }

  /** As when one of its files is lost. */
  private static void makeUnopenable(SimulatedCluster cluster, String key)
      throws InterruptedException {
    long id = cluster.shardAt(key).getShardId();
    int owner = cluster.servers.indexOf(cluster.ownerOf(key));
    cluster.servers.forEach(
        server -> server.standIn().failing = it -> it.hasOpen() && it.getShardId() == id);
    cluster.servers.get(owner).node.kill();
    cluster.sleep(Duration.ofSeconds(2));
  }
}
