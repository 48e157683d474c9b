package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.storage.StorageException.Reason.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of which the disk refuses to read some pages, for a while or for good. */
class BadSectorsTest {
  private static final StoragePath LOG = new StoragePath("log");
  private static final int ENTRIES = 10;

  /** So that each entry's frame is one page. */
  private static final int ENTRY_BYTES = 4_096 - Frames.HEADER_BYTES;

  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({
    "2, 2, 2, 013456789",
    "0, 0, 0, 123456789",
    "9, 9, 9, 012345678",
    "2, 4, 6, 0123456789",
    "-1, 3, 3, 0123456789"
  })
  void aLogThatTooFewDisksCanReadIsListedAsLostAndCanBeGivenUp(
      long first, long second, long third, String kept) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          SegmentId segment = writeAndCrash(it);
          List<Long> pages = List.of(first, second, third);
          for (int node = 0; node < pages.size(); node++) {
            it.service.fileNodes.get(node).badPagesOf(segment).add(pages.get(node));
          }
          it.service.fileNodes.forEach(FileNodeHost::start);

          it.await(70, status -> status.getRepair().getLost() == 1);
          assertThatThrownBy(() -> it.client.fenceLog(LOG))
              .hasFieldOrPropertyWithValue("reason", UNAVAILABLE);
          it.acceptLoss(Set.of(LOG));

          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(LOG))).isEqualTo(kept);
        });
  }

  /** An earlier fix sealed this log short, and the whole copies were then deleted. */
  @ParameterizedTest
  @ValueSource(ints = {50, 300})
  void anOldCopyIsNeverBelievedHoweverLongTheOthersCannotBeRead(int seconds) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.service.connect().createLog(LOG);
          append(writer, 0, ENTRIES - 1);
          it.driver.sleep(SECOND);
          FileNodeHost old = it.service.fileNodes.getFirst();
          old.files().save();
          append(writer, ENTRIES - 1, ENTRIES);
          SegmentId segment = crash(it);
          old.files().rollBack();
          List<FileNodeHost> whole = it.service.fileNodes.subList(1, 3);
          whole.forEach(node -> node.badPagesOf(segment).add(0L));
          it.service.fileNodes.forEach(FileNodeHost::start);

          it.assertNothingLostFor(SECOND.multipliedBy(50));
          it.driver.sleep(SECOND.multipliedBy(seconds - 50));
          assertThat(it.segmentsOf(LOG))
              .anyMatch(open -> SegmentId.of(open.getId()).equals(segment) && !open.hasSealed());
          whole.forEach(node -> node.badPagesOf(segment).clear());

          assertThat(it.firstBytesOf(LOG, it.client.fenceLog(LOG))).isEqualTo("0123456789");
          it.await(10, status -> status.getRepair().getLost() == 0);
        });
  }

  @Test
  void aSalvageWaitsForAnErrorThatIsNewThoughOthersAreOld() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          SegmentId segment = writeAndCrash(it);
          it.service.fileNodes.forEach(node -> node.badPagesOf(segment).add(2L));
          it.service.fileNodes.forEach(FileNodeHost::start);
          it.await(70, status -> status.getRepair().getLost() == 1);
          it.acceptLoss(Set.of(LOG));

          it.service.fileNodes.forEach(node -> node.badPagesOf(segment).add(9L));
          assertThatThrownBy(() -> it.client.salvageLog(LOG))
              .hasFieldOrPropertyWithValue("reason", UNAVAILABLE);
          it.service.fileNodes.forEach(node -> node.badPagesOf(segment).remove(9L));
          it.await(10, status -> status.getRepair().getLost() == 1);

          assertThat(it.firstBytesOf(LOG, it.client.salvageLog(LOG))).isEqualTo("013456789");
        });
  }

  @Test
  void aFileWithABadSectorInEachCopyKeepsTheRest() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 100_000);
          StoragePath file = it.files.removeFirst();
          it.service.fileNodes.forEach(node -> node.badPagesOf(it.segmentOf(file)).add(12L));
          assertThatThrownBy(() -> it.client.openFile(file).read(0, 100_000))
              .hasFieldOrPropertyWithValue("reason", UNAVAILABLE);
          it.await(60, status -> status.getRepair().getLost() == 1);
          it.acceptLoss(Set.of(file));
          assertThatThrownBy(() -> it.client.salvageFile(file))
              .hasFieldOrPropertyWithValue("reason", UNAVAILABLE);
          it.driver.sleep(SECOND.multipliedBy(60));

          assertThat(
                  it.client.salvageFile(file).stream()
                      .mapToLong(
                          left ->
                              left.file()
                                  .read(left.start(), (int) (left.end() - left.start()))
                                  .remaining())
                      .sum())
              .isBetween(90_000L, 99_999L);
        });
  }

  private static SegmentId writeAndCrash(RepairScenario it)
      throws IOException, InterruptedException {
    append(it.service.connect().createLog(LOG), 0, ENTRIES);
    it.driver.sleep(SECOND);
    return crash(it);
  }

  private static void append(LogWriter writer, int from, int to) {
    for (int number = from; number < to; number++) {
      var entry = new byte[ENTRY_BYTES];
      entry[0] =
          (byte) number; // The rest is zeros, which a page that is not read must not pass for.
      writer.append(entry).join();
    }
  }

  /** Returns the segment that has the entries. */
  private static SegmentId crash(RepairScenario it) throws IOException {
    it.service.clients.getLast().kill();
    for (FileNodeHost node : it.service.fileNodes) {
      node.kill();
    }
    return it.segmentsOf(LOG).stream()
        .map(segment -> SegmentId.of(segment.getId()))
        .filter(id -> it.node("file-node-2").pathOf(id).toFile().length() > 0)
        .collect(MoreCollectors.onlyElement());
  }
}
