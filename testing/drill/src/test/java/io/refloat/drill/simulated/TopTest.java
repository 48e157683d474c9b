package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.drill.load.UsageProbe;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.TopLine;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

/** What real servers report of real clients. */
class TopTest {
  @Test
  void everyRequestByteAndCellIsCountedOnceToItsCallerAndTable() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 3);
          var writer = connect(cluster, "writer").table("t");
          for (int row = 0; row < 300; row++) {
            writer.write(RowChange.of("%02x".formatted(row % 250)).put("f", "q", "v".repeat(1000)));
          }
          assertThat(connect(cluster, "scanner").table("t").scan(Scan.all()).stream()).hasSize(250);
          cluster.sleep(Duration.ofSeconds(70));

          assertThat(cluster.client.admin().top(Duration.ofSeconds(10), 9).getCallersList())
              .isEmpty();
          Top top = cluster.client.admin().top(Duration.ofMinutes(5), 9);
          assertThat(top.getCallersList())
              .extracting(TopLine::getCaller)
              .containsExactly("writer", "scanner");
          assertThat(sum(top, top.getCallers(0), TopLine::getRequestsPerSecond)).isEqualTo(300);
          assertThat(sum(top, top.getTables(0), TopLine::getBytesWrittenPerSecond))
              .isBetween(300_000L, 330_000L);
          assertThat(sum(top, top.getCallers(1), TopLine::getCellsExaminedPerSecond))
              .isBetween(250L, 300L);
          assertThat(top.getCallers(0).getMedianMicros()).isPositive();
          assertThat(top.hasSlowness()).isFalse();
        });
  }

  @Test
  void aNewCoordinatorNamesAHotRowAndForgetsItWithItsTable() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 3);
          SimulatedNode driver = cluster.simulation.driver();
          cluster.kill(PlainCluster.COORDINATOR.host());
          cluster.startCoordinator(cluster.storage);

          assertThat(UsageProbe.fault(driver, connect(cluster, "reader"), "t")).isEmpty();
          var metrics = cluster.metricsOf(PlainCluster.COORDINATOR.host());
          cluster.await(
              "it is exported",
              () -> metrics.gaugeNames().contains("refloat_caller_requests_per_second"));
          assertThat(metrics.value("refloat_caller_cost_per_second", "caller", "reader"))
              .isPositive();

          cluster.client.admin().run(OperationRequest.dropTable("t"));
          cluster.sleep(Duration.ofSeconds(7));
          assertThat(cluster.client.admin().top(Duration.ofMinutes(1), 9).getRowsList()).isEmpty();
        });
  }

  @Test
  void anOlderClusterReportsNothingUntilItsUpgradeIsFinalized() {
    PlainCluster.run(
        cluster -> {
          RefloatClient client = cluster.startAnewAt(new ClusterVersion(12));
          client.admin().run(createTable("t", List.of(Family.named("f")), List.of()));
          client.table("t").write(RowChange.of("r").put("f", "q", "v"));
          cluster.sleep(Duration.ofSeconds(3));

          Top before = client.admin().top(Duration.ofSeconds(10), 9);
          assertThat(before.getAwaitsUpgrade()).isTrue();
          assertThat(before.getServersReporting()).isZero();

          client.admin().finalizeUpgrade();
          cluster.sleep(Duration.ofSeconds(3));
          Top after = client.admin().top(Duration.ofSeconds(10), 9);
          assertThat(after.getAwaitsUpgrade()).isFalse();
          assertThat(after.getServersReporting()).isOne();
          assertThat(after.getTotal().getRequestsPerSecond()).isZero();
        });
  }

  private static long sum(Top top, TopLine line, ToDoubleFunction<TopLine> rate) {
    return Math.round(rate.applyAsDouble(line) * top.getMillis() / 1000);
  }

  private static RefloatClient connect(PlainCluster cluster, String caller) {
    SimulatedNode node = cluster.simulation.driver();
    var options = ClientOptions.DEFAULT.withCaller(caller);
    return RefloatClient.connect(List.of(PlainCluster.COORDINATOR), options, node.network(), node);
  }
}
