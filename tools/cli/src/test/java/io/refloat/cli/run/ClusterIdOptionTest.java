package io.refloat.cli.run;

import static io.refloat.protocol.ClusterBinding.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.memory.MemoryStorage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClusterIdOptionTest {
  private final SharedStorage storage = new MemoryStorage(Environment.system(), 7);

  private final GrpcNetwork network = new GrpcNetwork();

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void aDamagedNoteOfTheIdIsWrittenAnew(@TempDir Path folder) throws Exception {
    for (byte[] damage : List.of(new byte[0], new byte[20], new byte[] {'1', (byte) 0xff})) {
      Path file = Files.write(Files.createTempFile(folder, "id", ""), damage);

      given("--cluster-id-file=" + file).guard(UNKNOWN, storage, network, true);
      network.bindTo(7);

      await().untilAsserted(() -> assertThat(file).hasBinaryContent(new byte[] {'7', '\n'}));
    }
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
