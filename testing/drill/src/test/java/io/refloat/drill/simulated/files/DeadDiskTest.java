package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.refloat.drill.simulated.files.SimulatedDisk.Condition;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.client.NodeStates;
import io.refloat.fileservice.folder.FolderLock;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.localcluster.NodeDisk;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A file node goes on running, whatever has become of its disk. */
class DeadDiskTest {
  private static final Duration LIMIT = Timeouts.DEFAULT.deadDisk();

  @TempDir Path scratch;

  @Test
  void aHungDiskIsFoundAsSoonByANodeWhoseHeartbeatsAreSlow() {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          FileNodeHost node = it.service.fileNodes.getFirst();
          it.service.simulation.links().delay(node.name, Duration.ofMillis(200));
          node.disk().set(Condition.STALLED);

          it.await(25, status -> stateOf(node.name, status).equals(NodeStates.DEAD_DISK));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAD", "STALLED", "FAILING"})
  void filesThatNobodyReadsOutliveThreeDisksThatDieOneAfterAnother(Condition death) {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          it.write(5, 1_000);
          for (String name : it.holdersOf(it.files.getFirst())) {
            it.node(name).disk().set(death);
            it.await(25, status -> stateOf(name, status).equals(NodeStates.DEAD_DISK));
            assertThat(it.node(name).process().metrics().value("refloat_disk_dead")).isOne();
            assertThat(it.node(name).process().metrics().value(Metrics.READY)).isZero();
            it.await(30, RepairScenario::isWhole);
            assertThat(it.files).noneMatch(file -> it.holdersOf(file).contains(name));
          }
        });
  }

  enum Vanished {
    THE_MOUNT,
    EVERYTHING,
    EVERY_FILE,
    EVERY_BUCKET
  }

  @ParameterizedTest
  @EnumSource
  void aDiskThatIsEmptiedUnderABusyNodeIsDeadUntilARestart(Vanished what) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        6,
        it -> {
          it.write(5, 1_000);
          FileNodeHost node = it.node(it.holdersOf(it.files.getFirst()).getFirst());
          Path copies = node.files().path().resolve("copies-v1");
          switch (what) {
            case THE_MOUNT -> node.files().unmount();
            case EVERYTHING -> node.files().wipe();
            case EVERY_FILE -> deleteFilesIn(node.files().path());
            case EVERY_BUCKET -> new NodeDisk(copies).wipe();
          }
          it.write(20, 1_000);

          it.await(25, status -> stateOf(node.name, status).equals(NodeStates.DEAD_DISK));
          it.await(30, RepairScenario::isWhole);
          assertThat(it.files).noneMatch(file -> it.holdersOf(file).contains(node.name));

          node.kill();
          node.start();
          it.driver.sleep(LIMIT.multipliedBy(2));
          assertThat(it.status().getFileNodesList()).allMatch(NodeInfo::getAlive);
        });
  }

  @Test
  void aDiskThatHasLostOnlyItsLockIsNot() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          Files.delete(FolderLock.in(it.service.fileNodes.getFirst().files().path()));
          it.driver.sleep(LIMIT.multipliedBy(2));

          assertThat(it.status().getFileNodesList()).allMatch(NodeInfo::getAlive);
        });
  }

  @Test
  void norIsOneThatHasLostAnEmptyBucket() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          Path bucket = it.service.fileNodes.getFirst().files().path().resolve("copies-v1", "00");
          Files.delete(bucket);
          it.driver.sleep(LIMIT.multipliedBy(2));

          assertThat(it.status().getFileNodesList()).allMatch(NodeInfo::getAlive);
          assertThat(bucket).isDirectory();
        });
  }

  @Test
  void theCopiesOfARemovedBucketAreMadeAgainAtOnce() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 1_000);
          var log = new StoragePath("log");
          LogWriter writer = it.startLog(log, 5);
          it.driver.sleep(Duration.ofMinutes(1)); // past the inventories that follow a start
          FileNodeHost node = it.service.fileNodes.getFirst();
          var _ = node.files();
          List<Path> copies =
              List.of(
                  node.pathOf(it.segmentOf(it.files.getFirst())),
                  node.pathOf(SegmentId.of(it.segmentsOf(log).getFirst().getId())));

          for (Path bucket : copies.stream().map(Path::getParent).distinct().toList()) {
            MoreFiles.deleteRecursively(Objects.requireNonNull(bucket));
          }
          it.driver.sleep(Duration.ofSeconds(5));
          writer.append(new byte[1]).join();
          it.driver.sleep(Duration.ofSeconds(40));

          assertThat(copies).allMatch(copy -> copy.toFile().length() > 0);
        });
  }

  @Test
  void fullDisksASlowDiskAndAPausedProcessAreNotDead() {
    RepairScenario.run(
        scratch,
        5,
        5,
        it -> {
          it.write(5, 1_000);
          it.service.fileNodes.subList(0, 3).forEach(node -> node.disk().set(Condition.FULL));
          it.node("file-node-4").disk().setLatency(LIMIT.dividedBy(2));
          it.node("file-node-5").process().pause();
          it.driver.sleep(LIMIT.multipliedBy(2));
          it.node("file-node-5").process().resume();

          for (int i = 0; i < 300; i++) {
            it.driver.sleep(SECOND.dividedBy(10));
            assertThat(it.status().getFileNodesList()).noneMatch(NodeInfo::getDiskDead);
          }
        });
  }

  @Test
  void disksThatAllHangForAWhileComeBackWithNothingLost() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(5, 1_000);
          it.service.fileNodes.forEach(node -> node.disk().set(Condition.STALLED));
          it.await(25, status -> status.getFileNodesList().stream().noneMatch(NodeInfo::getAlive));

          it.service.fileNodes.forEach(node -> node.disk().set(Condition.SOUND));
          it.await(5, RepairScenario::isWhole);
          it.write(1, 1_000);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "READ_ONLY"})
  void disksThatAllStopWritingAreStillCopiedFrom(Condition death) {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          it.write(1, 1_000);
          List<String> holders = it.holdersOf(it.files.getFirst());
          holders.forEach(name -> it.node(name).disk().set(death));

          it.assertNothingLostFor(LIMIT.plus(WAIT).multipliedBy(2));
          assertThat(it.holdersOf(it.files.getFirst())).doesNotContainAnyElementsOf(holders);
        });
  }

  @Test
  void aWitnessWhoseDiskHangsDoesNotHoldAFenceToEntriesThatOnlyItHas() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          var log = new StoragePath("log");
          LogWriter writer = it.startLog(log, 5);
          List<FileNodeHost> others = it.service.fileNodes.subList(1, 3);
          others.forEach(node -> node.process().pause());
          var _ = writer.append(new byte[1]);
          it.driver.sleep(Duration.ofMillis(20));
          it.service.clients.getLast().kill();
          it.node("file-node-1").disk().set(Condition.STALLED);
          for (FileNodeHost node : others) {
            node.kill();
            node.start();
          }
          it.driver.sleep(LIMIT);

          assertThat(it.entriesIn(log, it.client.fenceLog(log))).isEqualTo(5);
        });
  }

  private static void deleteFilesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
    }
  }

  private static String stateOf(String node, CatalogStatus status) {
    return status.getFileNodesList().stream()
        .filter(it -> it.getName().equals(node))
        .map(NodeStates::of)
        .findAny()
        .orElseThrow();
  }
}
