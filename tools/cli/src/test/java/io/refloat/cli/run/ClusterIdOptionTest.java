package io.refloat.cli.run;

import static io.refloat.protocol.ClusterBinding.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Environment;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.memory.MemoryStorage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClusterIdOptionTest {
  private final SharedStorage storage = new MemoryStorage(Environment.system(), 7);

  private final GrpcNetwork network = new GrpcNetwork();

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void aPinnedNodeRefusesTheStorageOfAnotherCluster() {
    assertThatThrownBy(() -> given("--cluster-id=8").guard(UNKNOWN, storage, network, true))
        .hasRootCauseMessage("the storage belongs to cluster 7, not to cluster 8");
    assertThatThrownBy(() -> given().guard(8, storage, network, false))
        .hasRootCauseMessage("the storage belongs to cluster 7, not to cluster 8");
  }

  @Test
  void itTakesItsOwnAndWithNoPinAny() throws Exception {
    given().guard(UNKNOWN, storage, network, true);
    assertThat(network.cluster()).isEqualTo(UNKNOWN);
    given("--cluster-id=7").guard(UNKNOWN, storage, network, true);
    assertThat(network.cluster()).isEqualTo(7);
  }

  private static ClusterIdOption given(String... arguments) {
    return CommandLine.populateCommand(new ClusterIdOption(), arguments);
  }
}
