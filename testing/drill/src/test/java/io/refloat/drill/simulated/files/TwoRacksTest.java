package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.knownbug.KnownBug;
import io.refloat.storage.LogWriter;
import io.refloat.storage.LostData;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of two racks goes on in one while the other is silent. */
class TwoRacksTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  /** The limit of the fault model: it takes two lost disks among the same copies. */
  @Test
  void whatOneRackOfTwoAcknowledgedIsListedAsLostIfAllOfItsDisksAre() {
    RepairScenario.run(
        scratch,
        2,
        4,
        it -> {
          List<FileNodeHost> first = List.of(it.node("file-node-1"), it.node("file-node-3"));
          List<FileNodeHost> second = List.of(it.node("file-node-2"), it.node("file-node-4"));
          LogWriter writer = it.startLog(LOG, 5);
          second.forEach(node -> node.process().pause());
          it.driver.sleep(SECOND.multipliedBy(3));
          writer.append(new byte[1]).join();
          it.write(1, 1_000);
          StoragePath file = it.files.removeFirst();
          it.service.clients.getLast().kill();
          replaceDisks(first);
          second.forEach(node -> node.process().resume());

          assertThatThrownBy(() -> it.client.openFile(file).read(0, 1))
              .isInstanceOf(StorageException.class);
          assertThatThrownBy(() -> it.client.fenceLog(LOG)).isInstanceOf(StorageException.class);
          it.await(60, status -> status.getRepair().getLost() >= 2);
          assertThat(it.client.listLost("", 9))
              .extracting(LostData::path)
              .containsExactly(file, LOG);
        });
  }

  @Test
  @KnownBug(id = "K38", failsWith = "a read of what was acknowledged")
  void whatWasAcknowledgedOutlivesTheDisksOfOneRack() {
    RepairScenario.run(
        scratch,
        2,
        4,
        it -> {
          List<FileNodeHost> second = List.of(it.node("file-node-2"), it.node("file-node-4"));
          second.forEach(node -> node.process().pause());
          it.driver.sleep(SECOND.multipliedBy(3));
          it.write(1, 1_000);
          StoragePath file = it.files.removeFirst();
          replaceDisks(List.of(it.node("file-node-1"), it.node("file-node-3")));
          second.forEach(node -> node.process().resume());

          assertThatCode(() -> it.client.openFile(file).read(0, 1))
              .as("a read of what was acknowledged")
              .doesNotThrowAnyException();
        });
  }

  private static void replaceDisks(List<FileNodeHost> nodes) throws IOException {
    for (FileNodeHost node : nodes) {
      node.kill();
      node.files().wipe();
      node.start();
    }
  }

  /** Each rack in turn is away. That is a crash, which the brief's promise is about. */
  @Test
  void whatOneRackOfTwoAcknowledgedIsRefusedWhileItIsAwayAndSpreadWhenItReturns() {
    RepairScenario.run(
        scratch,
        2,
        4,
        it -> {
          List<FileNodeHost> first = List.of(it.node("file-node-1"), it.node("file-node-3"));
          List<FileNodeHost> second = List.of(it.node("file-node-2"), it.node("file-node-4"));
          second.forEach(node -> node.process().pause());
          it.driver.sleep(SECOND.multipliedBy(3));
          it.write(1, 1_000);
          LogWriter _ = it.startLog(LOG, 5);
          it.service.clients.getLast().kill();
          for (FileNodeHost node : first) {
            node.kill();
          }
          second.forEach(node -> node.process().resume());

          assertThatThrownBy(() -> it.client.openFile(it.files.getFirst()).read(0, 1))
              .isInstanceOf(StorageException.class);
          assertThatThrownBy(() -> it.client.fenceLog(LOG)).isInstanceOf(StorageException.class);

          for (FileNodeHost node : first) {
            node.start();
          }
          it.driver.sleep(SECOND.multipliedBy(3));
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(5);
          it.await(60, RepairScenario::isWhole);
          for (FileNodeHost node : first) {
            node.kill();
          }
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(5);
        });
  }
}
