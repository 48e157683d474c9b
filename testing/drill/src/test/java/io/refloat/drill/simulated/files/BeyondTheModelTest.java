package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.knownbug.KnownBug;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Losses that take two bad disks among one segment's copies, and how near to them all holds. */
class BeyondTheModelTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  @Test
  @KnownBug(id = "K34", failsWith = "Expecting code to raise a throwable")
  void twoOldDisksDoNotPassForAShorterLog() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          loseTheSixthEntryOnTwoDisks(it);
          startTheOldDisks(it);

          assertThatThrownBy(() -> it.client.fenceLog(LOG)).isInstanceOf(StorageException.class);
        });
  }

  @Test
  void norWhileTheThirdNodeRunsOnASlowDisk() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          loseTheSixthEntryOnTwoDisks(it);
          FileNodeHost third = it.service.fileNodes.getLast();
          third.start();
          it.driver.sleep(SECOND.dividedBy(2));
          third.disk().setLatency(SECOND.dividedBy(4));
          startTheOldDisks(it);

          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(6);
        });
  }

  @Test
  @KnownBug(id = "K38", failsWith = "cannot read segment")
  void whatAClusterOfTwoRacksAcknowledgesOutlivesEitherOfThem() {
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
          for (FileNodeHost node : first) {
            node.kill();
          }
          second.forEach(node -> node.process().resume());

          assertThat(it.client.openFile(it.files.getFirst()).read(0, 1).remaining()).isOne();
        });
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

  /** Leaves all three nodes down. */
  private static void loseTheSixthEntryOnTwoDisks(RepairScenario it)
      throws IOException, InterruptedException {
    LogWriter writer = it.startLog(LOG, 5);
    List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
    for (FileNodeHost node : old) {
      node.files().save();
    }
    writer.append(new byte[1]).join();
    it.service.clients.getLast().kill();
    for (FileNodeHost node : it.service.fileNodes) {
      node.kill();
    }
    for (FileNodeHost node : old) {
      node.files().rollBack();
    }
  }

  private static void startTheOldDisks(RepairScenario it) throws IOException {
    for (FileNodeHost node : it.service.fileNodes.subList(0, 2)) {
      node.start();
    }
  }
}
