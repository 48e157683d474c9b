package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.protocol.Address;
import io.refloat.protocol.VersionMismatchException;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The active coordinator keeps its log going, as on HDFS, and turns a standby's calls away. */
class ForgottenCoordinatorTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyOfAnotherBuildLeavesARunningClusterAlone(boolean withoutVersions) {
    PlainCluster.run(
        cluster -> {
          VersionMismatchException refusal =
              withoutVersions
                  ? VersionMismatchException.ofBuildWithoutVersions(PlainCluster.COORDINATOR)
                  : new VersionMismatchException(PlainCluster.COORDINATOR, "you are too new");
          SimulatedNode node = cluster.simulation.node("standby");
          var network =
              new ForwardingNetwork(node.network()) {
                @Override
                public <Q, R> CompletableFuture<R> call(
                    Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
                  return to.equals(PlainCluster.COORDINATOR)
                      ? CompletableFuture.failedFuture(refusal.toStatus().asRuntimeException())
                      : network.call(to, method, request, timeout);
                }
              };
          var settings = CoordinatorSettings.of("standby", "rack", new Address("standby", 1));

          node.start(
              "main",
              () -> Coordinator.start(settings, node, network, cluster.storage.connect(node)));
          cluster.sleep(Duration.ofSeconds(5));

          assertThat(node.metrics().value("refloat_coordinator_active")).isZero();
        });
  }
}
