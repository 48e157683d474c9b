package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.drill.simulated.files.SimulatedDisk.Condition;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator gets on giving up a lost log: all that any live disk has of it. */
class SalvageTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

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

  private static void loseTwoNodesAndRestartTheThird(RepairScenario it)
      throws IOException, InterruptedException {
    it.startLog(LOG, 5);
    it.service.clients.getLast().kill();
    for (FileNodeHost node : it.service.fileNodes) {
      node.kill();
    }
    it.node("file-node-3").start();
    it.await(40, status -> status.getRepair().getLost() > 0);
  }
}
