package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.drill.simulated.files.SimulatedDisk.Condition;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileRemains;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator gets on giving up a lost log or file: all that any disk has of it. */
class SalvageTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  @Test
  void whoeverSalvagesLearnsOfANodeThatReturnsMeanwhile() {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          FileNodeHost away = it.service.fileNodes.getFirst();
          away.kill();
          it.driver.sleep(Duration.ofMinutes(2));
          Set<String> silent = it.client.silentNodes();
          assertThat(it.client.hasAnyReturned(silent)).isFalse();

          away.start();
          it.driver.sleep(Duration.ofSeconds(2));
          assertThat(it.client.hasAnyReturned(silent)).isTrue();
        });
  }

  @Test
  void aSegmentThatCannotBeSealedIsEndedWhereItsOneLiveCopyEnds() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          loseTwoNodesAndRestartTheThird(it);

          assertThat(it.entriesIn(LOG, it.client.salvageLog(LOG))).isEqualTo(5);
          it.await(5, status -> status.getRepair().getLost() == 0);
        });
  }

  @Test
  void aLiveNodeThatIsSlowToAnswerIsWaitedFor() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          loseTwoNodesAndRestartTheThird(it);
          it.node("file-node-3").disk().set(Condition.STALLED);
          assertThatThrownBy(() -> it.client.salvageLog(LOG)).hasMessageContaining("answer");

          it.node("file-node-3").disk().set(Condition.SOUND);
          it.await(20, status -> status.getRepair().getLost() > 0);
          assertThat(it.entriesIn(LOG, it.client.salvageLog(LOG))).isEqualTo(5);
        });
  }

  @Test
  void aSealedSegmentKeepsTheEntriesBeforeItsDamageAndLaterSegmentsFollowTheGap() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.node("file-node-1").process().pause();
          writer.append(new byte[1]).join();
          it.node("file-node-1").process().resume();
          it.client.fenceLog(LOG);
          it.await(30, RepairScenario::isWhole);
          Segment first =
              it.segmentsOf(LOG).stream()
                  .filter(s -> s.getSealed().getFirst() == 0)
                  .findAny()
                  .get();
          for (FileNodeHost node : it.service.fileNodes) {
            node.kill();
            node.files();
            try (var copy =
                new RandomAccessFile(node.pathOf(SegmentId.of(first.getId())).toFile(), "rw")) {
              copy.setLength(first.getSealed().getLength() * 3 / 5 + 1);
            }
            node.start();
          }
          it.await(30, status -> status.getRepair().getLost() == 1);

          FencedLog left = it.client.salvageLog(LOG);

          assertThat(left.firstMissingFrom(0)).isEqualTo(3);
          assertThat(left.firstMissingFrom(5)).isEqualTo(6);
          assertThat(it.entriesIn(LOG, left)).isEqualTo(4);
        });
  }

  /** Each frame has 17 bytes. Its length is at 4, its number at 8, and its entry at 16. */
  @ParameterizedTest
  @CsvSource({"0, 1234", "7, 1234", "34, 0134", "38, 0134", "41, 0134", "49, 0134", "50, 0134"})
  void theEntriesAfterDamageAreKeptWhereverItIs(int spoiled, String kept) {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          loseTwoNodesAndRestartTheThird(it);
          spoil(it, "file-node-3", spoiled);

          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(LOG))).isEqualTo(kept);
        });
  }

  @Test
  void eachCopyGivesWhatTheOthersLack() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.startLog(LOG, 5);
          it.client.fenceLog(LOG);
          spoil(it, "file-node-1", 21, 38, 55);
          spoil(it, "file-node-2", 21, 38, 72);
          spoil(it, "file-node-3", 21, 55, 72);
          assertThatThrownBy(() -> it.firstBytesOf(LOG, it.client.fenceLog(LOG)))
              .isInstanceOf(StorageException.class);
          it.await(30, status -> status.getRepair().getLost() == 1);

          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(LOG))).isEqualTo("0234");
        });
  }

  @Test
  void nodesThatOnlyTheCatalogCannotReachGiveAllThatTheyHave() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 100_000);
          var sealed = new StoragePath("sealed");
          it.startLog(sealed, 5);
          it.client.fenceLog(sealed);
          it.startLog(LOG, 5);
          it.service.clients.getLast().kill();
          it.service.fileNodes.forEach(node -> it.cutOffFromCatalog(node.name));
          it.await(90, _ -> it.client.listLost("", 9).size() == 3);

          assertThat(bytesIn(it.client.salvageFile(it.files.getFirst()))).isEqualTo(100_000);
          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(sealed))).isEqualTo("01234");
          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(LOG))).isEqualTo("01234");
        });
  }

  /** The catalog takes it for dead while it is being asked. */
  @Test
  void theLastCopyOfAFileIsWaitedForThoughItsNodeStandsStill() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 100_000);
          StoragePath file = it.files.removeFirst();
          it.node("file-node-1").kill();
          it.node("file-node-2").kill();
          FileNodeHost last = it.node("file-node-3");
          Path copy = last.pathOf(it.segmentOf(file));
          byte[] bytes = Files.readAllBytes(copy);
          bytes[50_000] ^= 1;
          Files.write(copy, bytes);
          assertThatThrownBy(() -> it.client.openFile(file).read(0, 100_000))
              .isInstanceOf(StorageException.class);
          it.await(60, status -> status.getRepair().getLost() == 1);

          it.acceptLoss(Set.of(file));
          last.process().pause();
          it.driver.after(RepairScenario.SECOND.multipliedBy(15), last.process()::resume);

          assertThat(bytesIn(it.client.salvageFile(file))).isGreaterThan(90_000);
        });
  }

  @Test
  void soIsTheLastCopyOfALog() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          loseTwoNodesAndRestartTheThird(it);
          it.node("file-node-3").kill();
          // For a moment the verdict outlasts the node.
          while (it.status().getFileNodesList().stream().anyMatch(NodeInfo::getAlive)) {
            it.driver.sleep(RepairScenario.SECOND.dividedBy(10));
          }
          it.driver.sleep(RepairScenario.SECOND.dividedBy(4));
          it.driver.after(RepairScenario.SECOND.multipliedBy(5), it.node("file-node-3")::start);

          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(LOG))).isEqualTo("01234");
        });
  }

  @Test
  void anOrderForAnotherFileGivesUpNoMoreOfThisLog() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 100);
          StoragePath other = it.files.removeLast();
          loseTwoNodesAndRestartTheThird(it);
          it.acceptLoss(Set.of(LOG));
          it.node("file-node-3").kill();
          it.driver.sleep(RepairScenario.WAIT.multipliedBy(2));
          it.acceptLoss(Set.of(other));

          assertThatThrownBy(() -> it.client.salvageLog(LOG))
              .hasMessageContaining("no answer from file-node-3,");
          assertThat(it.client.salvageFile(other)).isEmpty();
        });
  }

  @Test
  void aNodeThatFallsSilentAfterTheOrderIsWaitedForThoughAnEarlierOrderGaveItUp() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          loseTwoNodesAndRestartTheThird(it);
          FileNodeHost last = it.node("file-node-3");
          last.kill();
          it.driver.sleep(RepairScenario.WAIT.multipliedBy(2));
          it.acceptLoss(Set.of(LOG));
          last.start();
          it.driver.sleep(RepairScenario.WAIT);

          it.acceptLoss(Set.of(LOG));
          last.kill();
          it.driver.sleep(RepairScenario.WAIT.multipliedBy(2));

          assertThatThrownBy(() -> it.client.salvageLog(LOG))
              .hasMessageContaining("no answer from file-node-3,");
          last.start();
          it.driver.sleep(RepairScenario.WAIT);
          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(LOG))).isEqualTo("01234");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatARestartTakesOffTheListOfLossesIsWholeOnlyIfItCanBeRead(boolean mended) {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.startLog(LOG, 5);
          it.client.fenceLog(LOG);
          for (FileNodeHost node : it.service.fileNodes) {
            spoil(it, node.name, 21);
          }
          assertThatThrownBy(() -> it.firstBytesOf(LOG, it.client.fenceLog(LOG)))
              .isInstanceOf(StorageException.class);
          it.await(30, status -> status.getRepair().getLost() == 1);
          it.acceptLoss(Set.of(LOG));
          if (mended) {
            spoil(it, "file-node-1", 21);
          }
          restartUntilNothingIsListed(it);

          FencedLog left = untilItSucceeds(it, () -> it.client.salvageLog(LOG));

          assertThat(it.firstBytesOf(LOG, left)).isEqualTo(mended ? "01234" : "0234");
        });
  }

  /** Nothing records what is left of a file: each attempt to open its shard asks, and reads it. */
  @Test
  void aFileThatARestartTakesOffTheListIsListedAgainOnceItIsRead() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 100_000);
          StoragePath file = it.files.removeFirst();
          for (FileNodeHost node : it.service.fileNodes) {
            Path copy = node.pathOf(it.segmentOf(file));
            byte[] bytes = Files.readAllBytes(copy);
            bytes[50_000] ^= 1;
            Files.write(copy, bytes);
          }
          assertThatThrownBy(() -> it.client.openFile(file).read(0, 100_000))
              .isInstanceOf(StorageException.class);
          it.await(30, status -> status.getRepair().getLost() == 1);
          it.acceptLoss(Set.of(file));
          restartUntilNothingIsListed(it);

          assertThat(untilItSucceeds(it, () -> bytesRead(it.client.salvageFile(file))))
              .isBetween(90_000L, 99_999L);
        });
  }

  private static void restartUntilNothingIsListed(RepairScenario it)
      throws IOException, InterruptedException {
    it.node("file-node-1").kill();
    it.driver.sleep(RepairScenario.SECOND.multipliedBy(3));
    it.node("file-node-1").start();
    assertThat(it.client.listLost("", 9)).isEmpty();
  }

  /** As the coordinator and the servers do. */
  private static <T> T untilItSucceeds(RepairScenario it, Supplier<T> salvage)
      throws InterruptedException {
    for (int attempt = 0; attempt < 60; attempt++) {
      try {
        return salvage.get();
      } catch (StorageException _) {
        it.driver.sleep(RepairScenario.SECOND);
      }
    }
    return salvage.get();
  }

  private static long bytesRead(List<FileRemains> remains) {
    remains.forEach(it -> it.file().read(it.start(), (int) (it.end() - it.start())));
    return bytesIn(remains);
  }

  private static long bytesIn(List<FileRemains> remains) {
    return remains.stream().mapToLong(it -> it.end() - it.start()).sum();
  }

  private static void spoil(RepairScenario it, String node, int... offsets) throws IOException {
    for (Segment segment : it.segmentsOf(LOG)) {
      Path copy = it.node(node).pathOf(SegmentId.of(segment.getId()));
      if (copy.toFile().length() > 0) {
        byte[] bytes = Files.readAllBytes(copy);
        Arrays.stream(offsets).forEach(offset -> bytes[offset] ^= 0x10);
        Files.write(copy, bytes);
      }
    }
  }

  private static void loseTwoNodesAndRestartTheThird(RepairScenario it)
      throws IOException, InterruptedException {
    it.startLog(LOG, 5);
    it.service.clients.getLast().kill();
    for (FileNodeHost node : it.service.fileNodes) {
      node.kill();
    }
    it.node("file-node-3").start();
    it.await(40, status -> status.getRepair().getLost() > 0);
    it.acceptLoss(Set.of(LOG));
  }
}
