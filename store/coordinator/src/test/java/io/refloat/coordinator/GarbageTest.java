package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.SimulatedCluster.Member;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All that is no longer needed is deleted in the end, and nothing else ever is. */
class GarbageTest {
  private static final Duration A_SWEEP = Duration.ofMinutes(5).plusSeconds(10);

  @Test
  void aDroppedTableAndADeadServerLeaveNothingBehind() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.complete(Ask.split("t", "mm"));
          cluster.complete(Ask.merge("t", "b"));
          cluster.servers.get(0).node.kill();
          cluster.awaitRecovered(1);
          cluster.complete(Ask.drop("t").setPurge(true));
          cluster.await("only two logs are left", () -> cluster.world.paths().size() == 2);
          assertThat(cluster.world.paths()).allMatch(path -> path.startsWith("logs/"));
        });
  }

  /** Hazard 10: an error while looking for garbage lets files be deleted that are still in use. */
  @Test
  void theSweepDeletesStraysAndSparesWhatMayYetBeReported() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          // A move would end the epoch whose file is to be spared.
          cluster.complete(Ask.balancing(false));
          long oldEpoch = cluster.shardAt("m").getEpoch();
          cluster.complete(Ask.split("t", "mm"));
          long dead = cluster.servers.get(0).standIn().incarnation;
          cluster.restartServer(0);
          cluster.awaitRecovered(1);
          flushBySplitting(cluster, "f");
          cluster.complete(Ask.split("t", "mz"));
          cluster.sleep(Duration.ofSeconds(5));
          List<String> strays =
              List.of(
                  StorageLayout.sortedFile(oldEpoch, 99),
                  StorageLayout.aheadFile(dead, 99),
                  StorageLayout.serverLog(dead));
          List<String> spared =
              List.of(
                  StorageLayout.sortedFile(cluster.shardAt("m").getEpoch(), 99),
                  StorageLayout.sortedFile(1_000_000, 1),
                  StorageLayout.serverLog(1_000),
                  "sorted/not-ours");
          Stream.concat(strays.stream(), spared.stream()).forEach(cluster.world::litter);
          MemoryStorage storage = cluster.active().storage();
          storage.inject(Faults.on(Call.LIST, StorageLayout.SORTED_FILES, new Fate.Refuse()));
          cluster.sleep(A_SWEEP);
          assertThat(cluster.world.paths()).containsAll(strays);
          storage.inject(Faults.NONE);
          cluster.sleep(A_SWEEP);
          assertThat(cluster.world.paths()).containsAll(spared).doesNotContainAnyElementsOf(strays);
        });
  }

  @Test
  void aDeadLogOutlivesSweepsAndRestartsUntilItsBequestsAreFlushed() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          String log = StorageLayout.serverLog(cluster.servers.get(0).standIn().incarnation);
          cluster.servers.get(0).node.kill();
          cluster.awaitRecovered(1);
          cluster.restartCoordinator(0);
          cluster.sleep(A_SWEEP);
          assertThat(cluster.world.paths()).contains(log);

          flushBySplitting(cluster, "m");
          cluster.await("the log is deleted", () -> !cluster.world.paths().contains(log));
        });
  }

  @Test
  void straysAreSweptThoughNoCoordinatorLastsForLong() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          String stray = StorageLayout.sortedFile(cluster.shardAt("m").getEpoch(), 99);
          cluster.complete(Ask.split("t", "mm"));
          cluster.world.litter(stray);
          for (int term = 0; term < 6; term++) {
            cluster.restartCoordinator(0);
            cluster.sleep(Duration.ofMinutes(1));
          }
          assertThat(cluster.world.paths()).doesNotContain(stray);
        });
  }

  /** Hazard 12: a former owner's clean-up deletes the new owner's files. */
  @Test
  void aFormerOwnersReportChangesNoFile() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          ShardLocation before = cluster.shardAt("m");
          cluster.complete(Ask.move("t", "m", cluster.otherThan(cluster.ownerOf("m")).name));
          String file = StorageLayout.sortedFile(before.getEpoch(), 1);
          var report = RecordFilesRequest.newBuilder().setIncarnation(before.getIncarnation());
          var change = report.addChangesBuilder().setShardId(before.getShardId()).setNumber(1);
          change.setEpoch(before.getEpoch()).addAbandoned(file).addRemovedBuilder().setPath(file);
          assertThat(
                  cluster
                      .call(MembershipGrpc.getRecordFilesMethod(), report.build())
                      .getRecorded(0))
              .isFalse();
          cluster.sleep(Duration.ofSeconds(5));
          assertThat(cluster.world.paths()).contains(file);
        });
  }

  /** Hazards 12 and 23, for a coordinator that wakes with a stale view and a sweep due. */
  @Test
  void aDeposedCoordinatorDeletesNothingOfItsSuccessors() {
    SimulatedCluster.run(
        1,
        2,
        3,
        cluster -> {
          Member old = cluster.active();
          old.node().pause();
          cluster.complete(Ask.split("t", "mm"));
          cluster.servers.get(0).node.kill();
          cluster.awaitRecovered(1);
          cluster.sleep(A_SWEEP);
          old.node().resume();
          cluster.sleep(Duration.ofSeconds(10));
          assertThat(cluster.image().namedFiles()).isNotEmpty();
        });
  }

  /** A stand-in flushes only when told to, as it is before a split. */
  private static void flushBySplitting(SimulatedCluster cluster, String suffix) throws Exception {
    for (char key = 'a'; key <= 'x'; key++) {
      cluster.complete(Ask.split("t", key + suffix));
    }
  }
}
