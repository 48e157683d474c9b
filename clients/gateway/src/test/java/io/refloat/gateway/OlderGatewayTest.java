package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.GrpcNetwork;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway of an earlier release may be kept, and restarted, after an upgrade is finalized. */
class OlderGatewayTest {
  /** It learns the version in just this way, and attends its drops only from version 10 on. */
  @ParameterizedTest
  @ValueSource(ints = {10, 11, 99})
  void itIsToldTheNewestVersionThatBothKnow(int newest) {
    var network = new GrpcNetwork(Optional.empty(), Metrics.NONE, VersionRange.of(5, newest));
    try (RefloatClient client =
        RefloatClient.connect(
            GatewayCluster.shared().local.layout().coordinators(),
            ClientOptions.DEFAULT,
            network,
            Environment.system())) {
      var told = new ClusterVersion(client.admin().status().getClusterVersion());

      assertThat(network.version().learn(told)).as("its build knows version " + told).isTrue();
      assertThat(told.number()).isEqualTo(Math.min(newest, ClusterVersion.NEWEST.number()));
    }
  }
}
