package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.Operation;
import io.refloat.simulation.RecordedMetrics;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What an operator is shown is what happened. */
class ObservabilityTest {
  @Test
  void aDeathShowsAsShardsOfflineAndThenAsARecovery() {
    PlainCluster.run(
        cluster -> {
          RecordedMetrics coordinator = cluster.metricsOf("coordinator");
          cluster.create("t", 3).write(RowChange.of("0").put("f", "q", "v"));
          String owner = cluster.ownerOf("t").getName();
          assertThat(cluster.metricsOf(owner).value("refloat_row_changes_total")).isOne();
          assertThat(cluster.metricsOf(owner).value("refloat_wal_bytes_total")).isPositive();

          cluster.liveServers().forEach(cluster::kill);
          cluster.await("all are offline", () -> coordinator.value("refloat_shards_offline") == 3);
          assertThat(coordinator.value("refloat_recoveries_running")).isEqualTo(3);
          cluster.startServer(owner, cluster.storage);
          cluster.await("all are back", () -> coordinator.value("refloat_shards_offline") == 0);
          cluster.sleep(Duration.ofSeconds(1));

          assertThat(coordinator.value("refloat_recovery_seconds")).isEqualTo(3);
          assertThat(coordinator.value("refloat_servers", "state", "dead")).isEqualTo(2);
          assertThat(coordinator.value("refloat_operation_seconds", "kind", "create_table"))
              .isOne();
          assertThat(cluster.metricsOf(owner).value("refloat_server_shards")).isEqualTo(3);
        });
  }

  @Test
  void theLoadOfEachTableAndOfTheBusiestShardsIsShownUntilTheyAreDropped() {
    PlainCluster.run(
        cluster -> {
          RecordedMetrics coordinator = cluster.metricsOf("coordinator");
          cluster.create("quiet", 3);
          var busy = cluster.create("busy", 3);
          busy.write(RowChange.of("f0").put("f", "q", "v"));
          for (int i = 0; i < 600; i++) {
            assertThat(busy.get("f0")).isPresent();
            cluster.sleep(Duration.ofMillis(20));
          }
          var hot = cluster.client.admin().shards("busy").getLast();

          double rate = coordinator.value("refloat_table_requests_per_second", "table", "busy");
          assertThat(rate).isBetween(30.0, 51.0);
          assertThat(coordinator.value("refloat_table_requests_per_second", "table", "quiet"))
              .isZero();
          assertThat(
                  coordinator.value(
                      "refloat_shard_requests_per_second",
                      "table",
                      "busy",
                      "shard",
                      Long.toString(hot.id())))
              .isEqualTo(rate);
          assertThat(
                  cluster.liveServers().stream()
                      .mapToDouble(
                          it -> cluster.metricsOf(it).value("refloat_cells_returned_total"))
                      .sum())
              .isEqualTo(600);

          cluster.client.admin().run(OperationRequest.dropTable("busy"));
          cluster.await(
              "its series are gone",
              () -> !coordinator.gaugeNames().contains("refloat_shard_requests_per_second"));
        });
  }

  @Test
  void aCoordinatorThatIsNoLongerActiveSaysNothingOfTheCluster() {
    PlainCluster.run(
        cluster -> {
          RecordedMetrics first = cluster.metricsOf("coordinator");
          assertThat(first.gaugeNames()).contains("refloat_shards", "refloat_shards_quarantined");
          SimulatedNode node = cluster.simulation.node("successor");
          var settings = CoordinatorSettings.of(node.host(), "rack", new Address(node.host(), 1));
          Coordinator successor =
              node.call(
                  () ->
                      Coordinator.start(
                          settings, node, node.network(), cluster.storage.connect(node)));
          cluster.sleep(Duration.ofSeconds(1));
          var ofStandby = node.metrics().gaugeNames();

          cluster.node("coordinator").pause();
          cluster.await("it takes over", () -> successor.status().active());
          cluster.node("coordinator").resume();
          cluster.await("the first knows", () -> first.value("refloat_coordinator_active") == 0);

          assertThat(first.gaugeNames()).isEqualTo(ofStandby).doesNotContain("refloat_shards");
        });
  }

  @Test
  void whoSubmittedAnOperationOutlastsTheCoordinatorAndCannotForgeALine() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 1);
          var hold = OperationRequest.holdTable("t");
          cluster.client.admin().submit(hold.withSubmitter("alice"));
          cluster.client.admin().submit(hold.withSubmitter("eve\nOperation 1 by root"));

          cluster.restartAll(cluster.storage);

          assertThat(cluster.client.admin().operations(false))
              .filteredOn(operation -> operation.getKind().equals("hold_table"))
              .extracting(Operation::getSubmitter)
              .containsExactly("alice (unverified)", "anonymous (unverified)");
        });
  }

  @Test
  void aCheckNamesALogForAsLongAsItCannotBeFenced() {
    PlainCluster.run(
        cluster -> {
          var admin = cluster.client.admin();
          cluster.create("t", 1).write(RowChange.of("0").put("f", "q", "v"));
          var owner = cluster.ownerOf("t");
          String log = StorageLayout.serverLog(owner.getIncarnation());
          cluster.coordinatorFaults = Faults.on(Faults.Call.FENCE, log, new Faults.Fate.Refuse());
          cluster.kill(owner.getName());
          cluster.sleep(Duration.ofSeconds(10));

          assertThat(admin.check().getViolationsList())
              .singleElement()
              .asString()
              .startsWith(log + " is needed, but cannot be fenced: ");

          cluster.coordinatorFaults = Faults.NONE;
          assertThat(cluster.client.table("t").get("0")).isPresent();
          assertThat(admin.check().getViolationsList()).isEmpty();
        });
  }

  @Test
  void aCheckPassesThroughSplitsAndARecoveryAndFindsAFileThatHasGone() {
    PlainCluster.run(
        cluster -> {
          var admin = cluster.client.admin();
          cluster.create("t", 1).write(RowChange.of("0").put("f", "q", "v"));
          admin.submit(OperationRequest.splitShard("t", ByteString.copyFromUtf8("8")));
          cluster.kill(cluster.ownerOf("t").getName());
          for (int i = 0; i < 200; i++) {
            assertThat(admin.check().getViolationsList()).isEmpty();
            cluster.sleep(Duration.ofMillis(100));
          }
          StoragePath file = cluster.storage.list(StorageLayout.SORTED_FILES, "", 1).getFirst();

          cluster.storage.delete(file);

          assertThat(admin.check().getViolationsList())
              .containsExactly(file.name() + " is needed, but is missing from shared storage");
        });
  }
}
