package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.storage.LogWriter;
import io.refloat.storage.LostData;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several disks of a log's last segment go back in time, so that they lack its sixth entry. */
class OldDisksTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  /** The write falls on various moments between two heartbeats, and between two records. */
  @ParameterizedTest
  @ValueSource(ints = {0, 110, 220, 330, 440})
  void twoAreAnErrorAfterAPowerCutAndTheWholeCopyMendsTheLogWhenItReturns(int phaseMillis) {
    run(
        it -> {
          it.driver.sleep(Duration.ofMillis(phaseMillis));
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          loseTheSixthEntryInAPowerCut(it, it.startLog(LOG, 5), old, SECOND);
          start(old);

          assertRefused(it);
          it.await(120, status -> status.getRepair().getLost() > 0);
          assertThat(it.client.listLost("", 9)).extracting(LostData::path).containsExactly(LOG);

          it.service.fileNodes.getLast().start();
          it.await(60, status -> status.getRepair().getLost() == 0);
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(6);
          it.await(60, RepairScenario::isWhole);
          it.service.fileNodes.getLast().kill();
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(6);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 600, 1_500})
  void blankSectorsInEveryCopyDoNotPassForATornTail(int from) {
    run(
        it -> {
          it.startLog(LOG, 0).append("x".repeat(2_000).getBytes(StandardCharsets.UTF_8)).join();
          it.driver.sleep(SECOND);
          SegmentId segment = SegmentId.of(it.segmentsOf(LOG).getFirst().getId());
          it.service.clients.getLast().kill();
          cutThePower(it, List.of());
          for (FileNodeHost node : it.service.fileNodes) {
            byte[] bytes = Files.readAllBytes(node.pathOf(segment));
            Arrays.fill(bytes, from, from + 512, (byte) 0);
            Files.write(node.pathOf(segment), bytes);
          }
          start(it.service.fileNodes);

          assertRefused(it);
        });
  }

  /** As when no disk honours a sync. */
  @Test
  void threeAreAnErrorUntilAnOperatorSettlesForWhatIsLeft() {
    run(
        it -> {
          loseTheSixthEntryInAPowerCut(it, it.startLog(LOG, 5), it.service.fileNodes, SECOND);
          start(it.service.fileNodes);

          assertRefused(it);
          it.await(60, status -> status.getRepair().getLost() > 0);
          it.acceptLoss(Set.of(LOG));
          assertThat(it.entriesIn(LOG, it.client.salvageLog(LOG))).isEqualTo(5);
        });
  }

  @Test
  void oneOldAndOneEmptyAreAnErrorInALogThatWentOnWithTwoCopies() {
    run(
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.node("file-node-1").process().pause();
          loseTheSixthEntryInAPowerCut(it, writer, List.of(it.node("file-node-2")), SECOND);
          it.node("file-node-3").files().wipe();
          start(it.service.fileNodes);

          assertRefused(it);
        });
  }

  @Test
  void whatWasAcknowledgedWithoutACatalogIsRecordedOnceThereIsOne() {
    run(
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          save(old);
          killTheCatalog(it);
          writer.append(new byte[1]).join();
          it.driver.sleep(SECOND);
          it.service.clients.getLast().kill();
          it.service.consensus.members().forEach(CatalogHost::start);
          it.status();
          it.driver.sleep(SECOND.multipliedBy(2));
          cutThePower(it, old);
          start(old);

          assertRefused(it);
        });
  }

  /**
   * The limit of the fault model. Every disk in reach is just as it would be had the sixth entry
   * never been written, and in that history the fence must end.
   */
  @Test
  void twoThatLackOnlyWhatIsNotYetOnRecordLoseNoEarlierEntry() {
    run(
        it -> {
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          loseTheSixthEntryInAPowerCut(it, it.startLog(LOG, 5), old, Duration.ZERO);
          start(old);

          assertThat(it.firstBytesOf(LOG, it.client.fenceLog(LOG))).startsWith("01234");
        });
  }

  /** The bound that the fault model states. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120, 180, 240})
  void whatWasAcknowledgedAQuarterOfASecondEarlierIsOnRecord(int phaseMillis) {
    run(
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.driver.sleep(Duration.ofMillis(phaseMillis));
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          loseTheSixthEntryInAPowerCut(it, writer, old, SECOND.dividedBy(4));
          start(old);

          assertRefused(it);
        });
  }

  /** Starved nodes poll less often, which must not put off the record, even as that begins. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80, 120, 240, 480, 720})
  void alsoOnNodesThatAreShortOfProcessors(int starvedForMillis) {
    run(
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.service.simulation.showSlowdown(20);
          it.driver.sleep(Duration.ofMillis(starvedForMillis));
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          loseTheSixthEntryInAPowerCut(it, writer, old, SECOND.dividedBy(4));
          start(old);

          assertRefused(it);
        });
  }

  @Test
  void butNotWhileTheThirdNodeRunsOnASlowDisk() {
    run(
        it -> {
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          loseTheSixthEntryInAPowerCut(it, it.startLog(LOG, 5), old, Duration.ZERO);
          it.status();
          FileNodeHost third = it.service.fileNodes.getLast();
          third.start();
          it.driver.sleep(SECOND.dividedBy(2));
          third.disk().setLatency(SECOND.dividedBy(4));
          start(old);

          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(6);
        });
  }

  @Test
  void norWhileItsSyncTakesLongerThanACall() {
    run(
        it -> {
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          loseTheSixthEntryInAPowerCut(it, it.startLog(LOG, 5), old, Duration.ZERO);
          it.status();
          FileNodeHost third = it.service.fileNodes.getLast();
          third.start();
          it.driver.sleep(SECOND.dividedBy(2));
          third.disk().setLatency(SECOND.multipliedBy(4));
          it.driver.after(
              SECOND.multipliedBy(5), () -> third.disk().setLatency(Duration.ofMillis(1)));
          start(old);

          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(6);
        });
  }

  /** A sound catalog could have committed the length many times over in that time. */
  @Test
  void aWriteIsOnRecordAfterAQuarterOfASecond() {
    run(
        it -> {
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          loseTheSixthEntryInAPowerCut(it, it.startLog(LOG, 5), old, SECOND.dividedBy(4));
          start(old);

          assertRefused(it);
        });
  }

  /** The writer has told the whole copy's node what was acknowledged, and it has kept that. */
  @Test
  void aLossIsReportedWhenAWholeCopyReturnsAfterTheFence() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
          save(old);
          killTheCatalog(it);
          for (int i = 0; i < 10; i++) {
            writer.append(new byte[1]).join();
            it.driver.sleep(SECOND);
          }
          it.service.clients.getLast().kill();
          cutThePowerSoThatNoCallOutlastsIt(it, old);
          start(old);
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(5);

          it.service.fileNodes.getLast().start();
          it.driver.sleep(SECOND.multipliedBy(90));

          assertThat(it.client.listLost("", 9)).as("what is listed as lost").isNotEmpty();
        });
  }

  /** No frame follows it, so the node has saved the writer's word by itself. */
  @Test
  void soIsTheLossOfOneLastWriteUntilAnOperatorHasSeenItThoughTheLogIsDeleted() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          fenceWithoutTheLastWrites(it, 1, SECOND);
          it.client.delete(LOG);
          it.service.fileNodes.getLast().start();
          it.await(10, status -> status.getRepair().getLost() > 0);
          it.restartLeader();
          assertThat(it.client.listLost("", 9)).containsExactly(cutOff(5, 6));

          it.client.acceptCutOff(Set.of(LOG));
          it.assertNothingLostFor(SECOND.multipliedBy(3));
        });
  }

  /** Each frame says that the one before it was acknowledged. Nothing says so of the last. */
  @Test
  void soIsTheLossOfWritesStraightBeforeThePowerCut() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          fenceWithoutTheLastWrites(it, 3, Duration.ZERO);
          it.service.fileNodes.getLast().start();
          it.await(10, status -> status.getRepair().getLost() > 0);
          assertThat(it.client.listLost("", 9)).containsExactly(cutOff(5, 7));
        });
  }

  @Test
  void aWriteThatWasInFlightIsNoLoss() {
    run(
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          List<FileNodeHost> behind = it.service.fileNodes.subList(0, 2);
          save(behind);
          behind.forEach(node -> node.process().pause());
          var _ = writer.append(new byte[1]);
          it.driver.sleep(Duration.ofMillis(20));
          it.service.clients.getLast().kill();
          cutThePower(it, behind);
          start(behind);
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(5);
          it.service.fileNodes.getLast().start();
          it.assertNothingLostFor(SECOND.multipliedBy(10));
        });
  }

  private static LostData cutOff(long first, long end) {
    return new LostData(LOG, List.of(), List.of(new LostData.Entries(first, end)));
  }

  private static void fenceWithoutTheLastWrites(RepairScenario it, int writes, Duration thenIdle)
      throws IOException, InterruptedException {
    LogWriter writer = it.startLog(LOG, 5);
    List<FileNodeHost> old = it.service.fileNodes.subList(0, 2);
    save(old);
    killTheCatalog(it);
    for (int i = 0; i < writes; i++) {
      writer.append(new byte[1]).join();
    }
    it.driver.sleep(thenIdle);
    it.service.clients.getLast().kill();
    cutThePowerSoThatNoCallOutlastsIt(it, old);
    start(old);
    assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(5);
  }

  private void run(RepairScenario.Script script) {
    RepairScenario.run(scratch, 3, 3, script);
  }

  private static void assertRefused(RepairScenario it) {
    assertThatThrownBy(() -> it.client.fenceLog(LOG))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("those disks have lost writes");
  }

  private static void loseTheSixthEntryInAPowerCut(
      RepairScenario it, LogWriter writer, List<FileNodeHost> old, Duration afterTheWrite)
      throws IOException, InterruptedException {
    save(old);
    writer.append(new byte[1]).join();
    it.driver.sleep(afterTheWrite);
    it.service.clients.getLast().kill();
    cutThePower(it, old);
  }

  /** Only the catalog is started again. */
  private static void cutThePower(RepairScenario it, List<FileNodeHost> old) throws IOException {
    killTheCatalog(it);
    for (FileNodeHost node : it.service.fileNodes) {
      node.kill();
    }
    for (FileNodeHost node : old) {
      node.files().rollBack();
    }
    it.service.consensus.members().forEach(CatalogHost::start);
  }

  /** A member that is back in no time could be told a length by a call that is still on its way. */
  private static void cutThePowerSoThatNoCallOutlastsIt(RepairScenario it, List<FileNodeHost> old)
      throws IOException, InterruptedException {
    for (FileNodeHost node : it.service.fileNodes) {
      node.kill();
    }
    it.driver.sleep(SECOND);
    cutThePower(it, old);
  }

  private static void killTheCatalog(RepairScenario it) throws IOException {
    for (CatalogHost member : it.service.consensus.members()) {
      member.kill();
    }
  }

  private static void save(List<FileNodeHost> nodes) throws IOException {
    for (FileNodeHost node : nodes) {
      node.files().save();
    }
  }

  private static void start(List<FileNodeHost> nodes) throws IOException {
    for (FileNodeHost node : nodes) {
      node.start();
    }
  }
}
