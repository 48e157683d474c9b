package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Steps;
import io.refloat.protocol.inspection.CoordinatorStatus;
import io.refloat.protocol.inspection.FindShardsReply;
import io.refloat.protocol.inspection.FindShardsRequest;
import io.refloat.protocol.inspection.GetOverviewRequest;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.inspection.OfflineSeries;
import io.refloat.protocol.inspection.Overview;
import io.refloat.protocol.inspection.RecoveryProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the console is told. */
class InspectionTest {
  @Test
  void aDeathThatNobodyWatchedCanBeSeenLater() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.silence(cluster.servers.getFirst().node);
          cluster.sleep(Duration.ofSeconds(1));
          assertThat(overview(cluster).getSuspectServersList())
              .containsExactly(cluster.servers.getFirst().name);
          cluster.sleep(Duration.ofMinutes(3));

          Overview overview = overview(cluster);

          assertThat(overview.getSuspectServersList()).isEmpty();
          assertThat(overview.getProgress(0).getDetectionMicros())
              .isBetween(1_900_000L, 2_500_000L);
          for (OfflineSeries series : overview.getOfflineList()) {
            assertThat(series.getPointsList()).anyMatch(point -> point.getPeak() == 6);
            assertThat(series.getPointsList().getLast().getLast()).isZero();
          }
        });
  }

  @Test
  void aRecoveryWithNoHeirCountsItsMissingShards() {
    SimulatedCluster.run(
        1,
        1,
        1,
        cluster -> {
          cluster.servers.getFirst().node.kill();
          cluster.sleep(Duration.ofSeconds(10));

          assertThat(overview(cluster).getProgressList())
              .map(RecoveryProgress::getShardsMissing)
              .containsExactly(24);
          assertThat(findAll(cluster, FindShardsRequest.newBuilder().setOnlyOffline(true)))
              .hasSize(24);
          cluster.restartServer(0);
          cluster.awaitRecovered(1);
          assertThat(overview(cluster).getProgress(0).getShardsMissing()).isZero();
          assertThat(findAll(cluster, FindShardsRequest.newBuilder().setOnlyOffline(true)))
              .isEmpty();
        });
  }

  @Test
  void aSuccessorListsItsStandbysAndItsSilentPredecessor() {
    SimulatedCluster.run(
        1,
        3,
        2,
        cluster -> {
          List<CoordinatorStatus> before = overview(cluster).getCoordinatorsList();
          assertThat(before).hasSize(3).allMatch(CoordinatorStatus::getAnswering);

          cluster.silence(cluster.active().node());
          cluster.sleep(Duration.ofSeconds(10));

          assertThat(overview(cluster).getCoordinatorsList())
              .hasSize(3)
              .filteredOn(it -> !it.getAnswering())
              .map(CoordinatorStatus::getIdentity)
              .containsExactly(before.getFirst().getIdentity());
        });
  }

  @Test
  void aSearchGoesOnThroughPagesAndTablesAndMissesNothing() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          var large = Ask.create("u", "");
          for (int i = 1; i < 4_500; i++) {
            large
                .getCreateTableBuilder()
                .addSplitKeys(ByteString.copyFromUtf8("%04d".formatted(i)));
          }
          cluster.complete(large);
          var fromKey = FindShardsRequest.newBuilder().setOnlyThatTable(true).setLimit(2);
          fromKey.getFromBuilder().setTable("t").setKey(ByteString.copyFromUtf8("vw"));
          var ofServer = FindShardsRequest.newBuilder().setServer(cluster.servers.getFirst().name);

          assertThat(findAll(cluster, FindShardsRequest.newBuilder()))
              .hasSize(4_524)
              .isSorted()
              .doesNotHaveDuplicates();
          assertThat(findAll(cluster, fromKey)).containsExactly("t v", "t w", "t x");
          assertThat(findAll(cluster, ofServer))
              .hasSize(cluster.status().getServers(0).getShards());
          assertThat(findAll(cluster, FindShardsRequest.newBuilder().setServer("nobody")))
              .isEmpty();
        });
  }

  @Test
  void aLiveOperationHasItsStepsAndTheEndedAreListedFromTheLatest() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          long hold = cluster.submit(Ask.hold("t").setDeadlineMillis(1_000));
          long split = cluster.submit(Ask.split("t", "bb"));

          Steps steps = cluster.operation(split).getSteps();
          assertThat(steps.getCurrent()).isZero();
          assertThat(steps.getNames(steps.getCommit())).startsWith("replace the parent");
          assertThat(cluster.awaitEnd(split).hasSteps()).isFalse();
          var latest = ListOperationsRequest.newBuilder().setLatestEnded(true).setLimit(2).build();
          assertThat(cluster.call(AdminGrpc.getListOperationsMethod(), latest).getOperationsList())
              .map(Operation::getId)
              .containsExactly(split, hold);
        });
  }

  private static Overview overview(SimulatedCluster cluster) {
    return cluster.call(
        InspectionGrpc.getGetOverviewMethod(), GetOverviewRequest.getDefaultInstance());
  }

  /** Each as its table and first key. */
  private static List<String> findAll(SimulatedCluster cluster, FindShardsRequest.Builder request) {
    var found = new ArrayList<String>();
    FindShardsReply reply;
    do {
      reply = cluster.call(InspectionGrpc.getFindShardsMethod(), request.build());
      reply
          .getShardsList()
          .forEach(it -> found.add(it.getTable() + " " + it.getRange().getStart().toStringUtf8()));
      request.setFrom(reply.getNext());
    } while (reply.hasNext());
    return found;
  }
}
