package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.coordinator.SimulatedCluster.Member;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.protocol.Network;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.control.JoinReply;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What servers tell the coordinator, also late, twice, or to the wrong one. */
class MembershipTest {
  @Test
  void aRepeatedJoinGetsTheSameIncarnation() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          JoinReply first = cluster.call(MembershipGrpc.getJoinMethod(), join("new").build());
          cluster.restartCoordinator(0);
          assertThat(cluster.call(MembershipGrpc.getJoinMethod(), join("new").build()))
              .isEqualTo(first);
          cluster.await("it is given up", () -> !cluster.recoveries().isEmpty());
          assertThat(cluster.recoveries().getFirst().getCause()).contains("never finished joining");
        });
  }

  @Test
  void aZombieCannotOustTheProcessThatReplacedIt() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          long old = cluster.servers.get(0).standIn().incarnation;
          cluster.restartServer(0);
          cluster.awaitRecovered(1);
          JoinRequest zombie = join("s0").setAfterIncarnation(old).build();
          assertThatThrownBy(() -> cluster.call(MembershipGrpc.getJoinMethod(), zombie))
              .hasMessageStartingWith("ALREADY_EXISTS");
          assertThat(cluster.recoveries()).hasSize(1);
        });
  }

  @Test
  void aFileChangeCountsOnceAndABadOneChangesNothing() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          ShardLocation shard = cluster.shardAt("m");
          RecordFilesRequest gap =
              flush(cluster, shard, 1).mergeFrom(flush(cluster, shard, 3).build()).build();
          assertThatThrownBy(() -> cluster.call(MembershipGrpc.getRecordFilesMethod(), gap))
              .hasMessageStartingWith("INVALID_ARGUMENT");
          assertThat(cluster.image().namedFiles()).isEmpty();
          for (int i = 0; i < 2; i++) {
            RecordFilesRequest report = flush(cluster, shard, 1).build();
            assertThat(cluster.call(MembershipGrpc.getRecordFilesMethod(), report).getRecorded(0))
                .isTrue();
          }
          assertThat(cluster.image().shards()).flatMap(it -> it.contents().files()).hasSize(1);
        });
  }

  /** Hazard 23: a deposed coordinator accepts a report meant for its successor. */
  @Test
  void aDeposedCoordinatorAcknowledgesNoReport() {
    SimulatedCluster.run(
        1,
        2,
        2,
        cluster -> {
          Member old = cluster.active();
          RecordFilesRequest report = flush(cluster, cluster.shardAt("m"), 1).build();
          old.node().pause();
          Network network = cluster.simulation.driver().network();
          CompletableFuture<RecordFilesReply> reply =
              network.call(
                  old.coordinator().address(),
                  MembershipGrpc.getRecordFilesMethod(),
                  report,
                  SimulatedCluster.PATIENCE);
          assertThat(cluster.active()).isNotEqualTo(old);
          old.node().resume();
          assertThatThrownBy(reply::join).hasMessageContaining("UNAVAILABLE");
          assertThat(cluster.image().namedFiles()).isEmpty();
        });
  }

  /** Hazard 21: a stale answer, here that an open is done, completes a newer transition. */
  @ParameterizedTest(name = "the next server answers after {0} ms")
  @ValueSource(ints = {0, 2_500})
  void theLateAnswerToAnOpenThatWasGivenUpCompletesNothing(int millis) {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          SimulatedServer source = cluster.ownerOf("m");
          SimulatedServer target = cluster.otherThan(source);
          target.replyTime = Duration.ofSeconds(2);
          long move = cluster.submit(Ask.move("t", "m", target.name));
          cluster.await("it is open there", () -> target.standIn().shardsServed() == 9);
          target.replyTime = Duration.ZERO;
          source.replyTime = Duration.ofMillis(millis);
          source.standIn().failing = ShardCommand::hasOpen;
          cluster.otherThan(target).standIn().failing = ShardCommand::hasOpen;
          target.standIn().failing = ShardCommand::hasOpen;
          cluster.call(AdminGrpc.getCancelMethod(), CancelRequest.newBuilder().setId(move).build());
          for (int look = 0; look < 300; look++) {
            assertThat(cluster.shardAt("m").getState()).isNotEqualTo(ShardLocation.State.OPEN);
            cluster.sleep(Duration.ofMillis(10));
          }
          cluster.servers.forEach(server -> server.standIn().failing = _ -> false);
          assertThat(cluster.awaitEnd(move).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(cluster.status().getGeneration()).isEqualTo(1);
        });
  }

  private static JoinRequest.Builder join(String name) {
    return JoinRequest.newBuilder().setName(name).setRack("r").setAddress("new:1").setToken(7);
  }

  /** The report of an empty file, which is put in its place. */
  private static RecordFilesRequest.Builder flush(
      SimulatedCluster cluster, ShardLocation shard, int number) {
    String path = StorageLayout.sortedFile(shard.getEpoch(), 100 + number);
    cluster.world.litter(path);
    var report = RecordFilesRequest.newBuilder().setIncarnation(shard.getIncarnation());
    var change = report.addChangesBuilder().setShardId(shard.getShardId()).setNumber(number);
    change.setEpoch(shard.getEpoch()).addAddedBuilder().setPath(path);
    return report;
  }
}
