package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.FencedLog;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dead writer's log must be fenced within a minute, though disks or links are in trouble. */
class HinderedFenceTest {
  private static final StoragePath LOG = new StoragePath("log");
  private static final Duration PROMISED = Duration.ofSeconds(60);

  @TempDir Path scratch;

  @Test
  void aLongSegmentIsFencedAfterARestartOnSlowDisks() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 0);
          for (int i = 0; i < 15; i++) {
            writer.append(new byte[1_000_000]).join();
          }
          it.service.clients.getLast().kill();
          for (FileNodeHost node : it.service.fileNodes) {
            node.kill();
            node.start();
            node.disk().setReadLatency(Duration.ofMillis(80));
          }

          assertThat(it.entriesIn(LOG, fence(it))).isEqualTo(15);
        });
  }

  @Test
  void twoQuickCopiesSufficeThoughALongerOneIsOnAVerySlowDisk() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          List<FileNodeHost> quick = it.service.fileNodes.subList(1, 3);
          quick.forEach(node -> node.process().pause());
          var _ = writer.append(new byte[1]);
          it.driver.sleep(Duration.ofMillis(20));
          it.service.clients.getLast().kill();
          SimulatedDisk slow = it.node("file-node-1").disk();
          // Each call then takes 4 to 12 s, which is less than makes a disk count as dead.
          slow.setReadLatency(Duration.ofSeconds(8));
          for (FileNodeHost node : quick) {
            node.kill();
            node.start();
          }

          assertThat(it.entriesIn(LOG, fence(it))).isBetween(5, 6);
        });
  }

  @Test
  void copiesThatDifferByOneEntryAreFencedWithNoRoomForAWholeSegment() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 0);
          for (int i = 0; i < 10; i++) {
            writer.append(new byte[20_000]).join();
          }
          it.driver.sleep(RepairScenario.SECOND);
          it.service.fileNodes.subList(1, 3).forEach(node -> node.process().pause());
          var _ = writer.append(new byte[1]);
          it.driver.sleep(Duration.ofMillis(20));
          it.service.clients.getLast().kill();
          for (FileNodeHost node : it.service.fileNodes) {
            node.kill();
            node.start();
            node.disk().reportFree(8 << 20);
          }

          assertThat(it.entriesIn(LOG, fence(it))).isBetween(10, 11);
        });
  }

  @Test
  void aLogIsFencedWithOneRackDeadAndAnotherFarAway() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.service.simulation.links().delay("file-node-3", Duration.ofMillis(700));
          for (int i = 0; i < 10; i++) {
            writer.append(new byte[1]).join();
            it.driver.sleep(RepairScenario.SECOND);
          }
          it.service.clients.getLast().kill();
          it.node("file-node-1").kill();

          assertThat(it.entriesIn(LOG, fence(it))).isEqualTo(15);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "300, 300, 0",
    "2000, 500, 0",
    "4000, 0, 0",
    "8, 0, 200",
    "8, 0, 450",
    "1000, 100, 300"
  })
  void unequalCopiesAreFencedAndANewLogIsWrittenThoughAllDisksOrLinksAreSlow(
      int syncMillis, int readMillis, int linkMillis) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.service.fileNodes.subList(1, 3).forEach(node -> node.process().pause());
          var _ = writer.append(new byte[1]);
          it.driver.sleep(Duration.ofMillis(20));
          it.service.clients.getLast().kill();
          for (FileNodeHost node : it.service.fileNodes) {
            node.kill();
            node.start();
          }
          it.driver.sleep(Duration.ofMillis(200));
          for (FileNodeHost node : it.service.fileNodes) {
            node.disk().setLatency(Duration.ofMillis(syncMillis));
            node.disk().setReadLatency(Duration.ofMillis(readMillis));
            it.service.simulation.links().delay(node.name, Duration.ofMillis(linkMillis));
          }

          assertThat(it.entriesIn(LOG, fence(it))).isBetween(5, 6);
          it.startLog(new StoragePath("next"), 20);
        });
  }

  /** Tries again and again, as a coordinator does. */
  private static FencedLog fence(RepairScenario it) throws InterruptedException {
    for (long start = it.driver.nanos(); ; it.driver.sleep(RepairScenario.SECOND)) {
      try {
        return it.client.fenceLog(LOG);
      } catch (StorageException e) {
        if (it.driver.since(start).compareTo(PROMISED) > 0) {
          throw e;
        }
      }
    }
  }
}
