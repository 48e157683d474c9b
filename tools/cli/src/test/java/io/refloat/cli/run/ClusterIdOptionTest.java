package io.refloat.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Environment;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.memory.MemoryStorage;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClusterIdOptionTest {
  private final SharedStorage storage = new MemoryStorage(Environment.system(), 7);

  @Test
  void aPinnedNodeRefusesTheStorageOfAnotherCluster() {
    assertThatThrownBy(() -> given("--cluster-id=8").check(storage))
        .hasMessage("the storage belongs to cluster 7, not to cluster 8");
  }

  @Test
  void itTakesItsOwnAndWithNoPinAny() throws InterruptedException {
    assertThat(given("--cluster-id=7").check(storage)).isSameAs(storage);
    assertThat(given().check(storage)).isSameAs(storage);
  }

  private static ClusterIdOption given(String... arguments) {
    return CommandLine.populateCommand(new ClusterIdOption(), arguments);
  }
}
