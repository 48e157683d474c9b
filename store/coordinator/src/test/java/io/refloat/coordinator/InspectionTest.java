package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerStatus;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          // The detector's clock moves only at its ticks.
          cluster.sleep(Duration.ofSeconds(1).plus(FailureDetector.TICK));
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
  void whileEveryServerIsFrozenNoShardIsSaidToServeAndTheOutageIsRemembered() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          long generation = cluster.status().getGeneration();
          cluster.servers.forEach(server -> server.node.pause());
          cluster.sleep(Duration.ofSeconds(2));
          for (int look = 0; look < 330; look++) {
            ClusterStatus status = cluster.status();
            assertThat(status.getOfflineShards() + status.getUnconfirmedShards()).isEqualTo(24);
            cluster.sleep(Duration.ofMillis(100));
          }
          cluster.await("all are found silent", () -> cluster.status().getOfflineShards() == 24);
          assertThat(cluster.status().getServersList()).allMatch(ServerStatus::getSilent);
          assertThat(findAll(cluster, FindShardsRequest.newBuilder().setOnlyOffline(true)))
              .hasSize(24);
          assertThat(cluster.status().getGeneration()).isGreaterThan(generation);

          cluster.servers.forEach(server -> server.node.resume());
          cluster.sleep(Duration.ofSeconds(5));
          replaceActive(cluster);

          assertThat(cluster.status().getOfflineShards()).isZero();
          assertThat(overview(cluster).getSilencesList()).hasSize(1);
          var silence = overview(cluster).getSilences(0);
          assertThat(silence.getShards()).isEqualTo(24);
          assertThat(silence.getEndMicros() - silence.getStartMicros())
              .isBetween(35_000_000L, 45_000_000L);
        });
  }

  @Test
  void aTakeoverKeepsHowLongADetectionTook() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          cluster.silence(cluster.servers.getFirst().node);
          cluster.awaitRecovered(1);
          RecoveryProgress before = overview(cluster).getProgress(0);

          replaceActive(cluster);

          assertThat(overview(cluster).getProgress(0)).isEqualTo(before);
          assertThat(before.getStartKnown()).isTrue();
        });
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void aDeathWhileEveryCoordinatorWasPausedHasNoKnownStart(int coordinators, boolean killed) {
    SimulatedCluster.run(
        1,
        coordinators,
        4,
        cluster -> {
          cluster.servers.getLast().node.kill();
          cluster.awaitRecovered(1);
          cluster.coordinators.forEach(it -> it.node().pause());
          cluster.sleep(Duration.ofSeconds(1));
          if (killed) {
            cluster.servers.getFirst().node.kill();
          } else {
            cluster.servers.getFirst().node.pause();
          }
          cluster.sleep(Duration.ofSeconds(25));
          cluster.coordinators.forEach(it -> it.node().resume());
          cluster.awaitRecovered(2);

          assertThat(overview(cluster).getProgressList())
              .map(RecoveryProgress::getStartKnown)
              .containsExactly(true, false);
        });
  }

  @Test
  void aDeadStandbyIsStillMissedAfterTheOtherCoordinatorHasRestarted() {
    SimulatedCluster.run(
        1,
        2,
        2,
        cluster -> {
          cluster.coordinators.getLast().node().kill();
          cluster.sleep(Duration.ofSeconds(15)); // so that it is read from a snapshot

          replaceActive(cluster);

          assertThat(overview(cluster).getCoordinatorsList())
              .map(it -> it.getIdentity().getName() + " " + it.getAnswering())
              .containsExactly("c0 true", "c1 false");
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

  private static void replaceActive(SimulatedCluster cluster) throws Exception {
    cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
    cluster.sleep(Duration.ofSeconds(3));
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
