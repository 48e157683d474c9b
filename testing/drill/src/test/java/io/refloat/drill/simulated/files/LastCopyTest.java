package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is off while its copy is made elsewhere. Then the three listed copies are lost. */
class LastCopyTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void theCopyThatIsNoLongerListedMendsThreeEmptyDisks(int secondsLater) {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          FileNodeHost off = switchOffAHolder(it);
          List<FileNodeHost> three = killTheHolders(it);
          for (FileNodeHost node : three) {
            node.files().wipe();
            node.start();
          }
          it.driver.sleep(SECOND.multipliedBy(secondsLater));
          off.start();

          it.driver.sleep(SECOND.multipliedBy(5));
          it.await(30, RepairScenario::isWhole);
        });
  }

  @Test
  void itIsListedAgainIfTheThreeNeverReturn() {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          FileNodeHost off = switchOffAHolder(it);
          killTheHolders(it);
          it.await(30, status -> status.getRepair().getLost() == 1);
          off.start();

          it.await(
              30, status -> status.getRepair().getLost() == 0 && RepairScenario.isWhole(status));
        });
  }

  private static FileNodeHost switchOffAHolder(RepairScenario it)
      throws IOException, InterruptedException {
    it.write(1, 1_000);
    FileNodeHost off = it.node(it.holdersOf(it.files.getFirst()).getFirst());
    off.kill();
    it.await(40, _ -> !it.holdersOf(it.files.getFirst()).contains(off.name));
    return off;
  }

  private static List<FileNodeHost> killTheHolders(RepairScenario it) throws IOException {
    List<FileNodeHost> holders = it.holdersOf(it.files.getFirst()).stream().map(it::node).toList();
    for (FileNodeHost node : holders) {
      node.kill();
    }
    return holders;
  }
}
