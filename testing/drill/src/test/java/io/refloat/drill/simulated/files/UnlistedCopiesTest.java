package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies that lie on a disk, but that the catalog does not list. */
class UnlistedCopiesTest {
  private static final StoragePath LOG = new StoragePath("log");
  private static final long SLOW = 1 << 20;
  private static final int FRAME_BYTES = 17;

  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({"0, 2, rack-1", "0, 3, rack-1", "2, 6, zone-1"})
  void noneIsDeletedWhileAllThatAreListedCouldFailTogether(int zones, int racks, String stays) {
    RepairScenario.runAtNewest(
        scratch,
        zones,
        racks,
        zones > 0 ? racks : 3 * racks,
        it -> {
          it.write(20, 1 << 20);
          List<FileNodeHost> away = gatherCopiesAndSlowRepair(it, stays);
          List<SegmentId> segments = it.files.stream().map(it::segmentOf).toList();

          away.forEach(FileNodeHost::start);

          for (int i = 0; i < 300; i++) {
            it.driver.sleep(SECOND.dividedBy(10));
            assertThat(segments)
                .allMatch(id -> away.stream().anyMatch(node -> Files.exists(node.pathOf(id))));
          }
        });
  }

  @Test
  void theyAreReadWithoutWaitingForRepairOnceAllThatAreListedHaveFailed() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        7,
        it -> {
          it.write(80, 1 << 20);
          List<FileNodeHost> away = gatherCopiesAndSlowRepair(it, "rack-1");
          away.forEach(FileNodeHost::start);
          it.driver.sleep(SECOND.multipliedBy(4));

          for (FileNodeHost node : it.service.fileNodes) {
            if (!away.contains(node)) {
              node.kill();
            }
          }

          Predicate<StoragePath> isOnALiveNode =
              file -> it.holdersOf(file).stream().map(it::node).anyMatch(away::contains);
          assertThat(it.await(120, _ -> it.files.stream().allMatch(isOnALiveNode)))
              .isLessThan(SECOND.multipliedBy(10));
          it.files.forEach(it::verify);
          it.await(120, RepairScenario::isWhole);
        });
  }

  @Test
  void norWhileAllThatAreListedHaveRottedUnseen() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        6,
        it -> {
          it.write(1, 1_000);
          StoragePath file = it.files.getFirst();
          SegmentId id = it.segmentOf(file);
          FileNodeHost off = it.node(it.holdersOf(file).getFirst());
          off.kill();
          it.await(40, _ -> !it.holdersOf(file).contains(off.name));
          for (String holder : it.holdersOf(file)) {
            it.node(holder).files();
            Path copy = it.node(holder).pathOf(id);
            byte[] bytes = Files.readAllBytes(copy);
            bytes[500] ^= 1;
            Files.write(copy, bytes);
          }

          off.start();

          it.await(
              90,
              status ->
                  RepairScenario.isWhole(status)
                      && (!Files.exists(off.pathOf(id)) || it.holdersOf(file).contains(off.name)));
        });
  }

  @Test
  void oneThatIsGoneIsForgottenAndSoNeverListed() {
    RepairScenario.runAtNewest(
        scratch,
        4,
        4,
        it -> {
          it.write(1, 1_000);
          StoragePath file = it.files.getFirst();
          FileNodeHost off = it.node(it.holdersOf(file).getFirst());
          off.kill();
          it.await(40, _ -> !it.holdersOf(file).contains(off.name));
          List<FileNodeHost> listed = it.holdersOf(file).stream().map(it::node).toList();
          listed.getFirst().kill(); // while it is waited for, no unlisted copy is deleted
          it.driver.sleep(SECOND.multipliedBy(5));
          off.start();
          it.driver.sleep(SECOND.multipliedBy(3));
          off.kill();
          off.files();
          Files.delete(off.pathOf(it.segmentOf(file)));
          off.start();
          it.driver.sleep(SECOND.multipliedBy(3));

          listed.get(1).kill();
          listed.get(2).kill();
          it.driver.sleep(WAIT);

          assertThat(it.holdersOf(file)).doesNotContain(off.name);
          listed.forEach(FileNodeHost::start);
          it.await(60, RepairScenario::isWhole);
        });
  }

  @Test
  void oneThatWasLateForASealServesOnceTheOthersAreGone() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.driver.sleep(WAIT.multipliedBy(2)); // the first inventories are over
          it.startLog(LOG, 5);
          it.node("file-node-3").process().pause();
          fenceAndKeepOnlyTheThird(it);
          it.node("file-node-3").process().resume();

          it.driver.sleep(WAIT.multipliedBy(2));

          assertThat(it.client.listLost("", 9)).isEmpty();
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(5);
        });
  }

  @Test
  void oneThatLacksTheLastEntryGivesAllThatItHas() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.driver.sleep(WAIT.multipliedBy(2));
          it.startLog(LOG, 5);
          it.node("file-node-3").kill();
          SegmentId open =
              it.segmentsOf(LOG).stream()
                  .map(segment -> SegmentId.of(segment.getId()))
                  .filter(id -> it.node("file-node-3").pathOf(id).toFile().length() > 0)
                  .findAny()
                  .orElseThrow();
          it.node("file-node-3").files();
          Path copy = it.node("file-node-3").pathOf(open);
          Files.write(copy, Arrays.copyOf(Files.readAllBytes(copy), 4 * FRAME_BYTES));
          fenceAndKeepOnlyTheThird(it);
          it.node("file-node-3").start();

          it.driver.sleep(WAIT.multipliedBy(2));
          it.await(90, status -> status.getRepair().getLost() > 0);
          it.acceptLoss(Set.of(LOG));

          assertThat(it.entriesIn(LOG, it.client.salvageLog(LOG))).isEqualTo(4);
        });
  }

  /** Kills and returns the nodes that lie elsewhere than {@code stays}, a rack or a zone. */
  private static List<FileNodeHost> gatherCopiesAndSlowRepair(RepairScenario it, String stays)
      throws IOException, InterruptedException {
    it.await(30, RepairScenario::isWhole);
    List<FileNodeHost> away =
        it.service.fileNodes.stream().filter(node -> !node.rack.startsWith(stays)).toList();
    for (FileNodeHost node : away) {
      node.kill();
    }
    it.driver.sleep(WAIT);
    it.await(60, RepairScenario::isWhole);
    it.set(RepairSettings.newBuilder().setMinBytesPerSecond(SLOW).setMaxBytesPerSecond(SLOW));
    return away;
  }

  private static void fenceAndKeepOnlyTheThird(RepairScenario it) throws IOException {
    it.service.clients.getLast().kill();
    it.client.fenceLog(LOG);
    it.node("file-node-1").kill();
    it.node("file-node-2").kill();
  }
}
