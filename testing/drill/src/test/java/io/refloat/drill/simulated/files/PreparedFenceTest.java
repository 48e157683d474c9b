package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.Segment;
import io.refloat.protocol.files.group.Command;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedFenceTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  @Test
  void theFenceOfADeadWritersLogIsThenOneCommand() {
    RepairScenario.runAtNewest(
        scratch,
        5,
        10,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.service.clients.getLast().pause();
          List<FencedLog.Span> early = it.client.prepareFence(LOG);
          int before = (int) it.service.consensus.log().count();

          FencedLog fenced = it.client.fenceExistingLog(LOG);

          assertThat(it.service.consensus.logFrom(before)).hasSize(1);
          assertThat(fenced.spans()).isEqualTo(early);
          assertThat(it.entriesIn(LOG, fenced)).isEqualTo(5);
          it.service.clients.getLast().resume();
          assertThat(writer.append(new byte[1]).handle((_, failure) -> failure).join()).isNotNull();
        });
  }

  @Test
  void aFenceThatBeginsAmidThePreparationDoesNotSealAgain() {
    RepairScenario.runAtNewest(
        scratch,
        5,
        10,
        it -> {
          it.startLog(LOG, 5);
          it.service.clients.getLast().pause();
          it.service.fileNodes.forEach(
              node -> it.service.simulation.links().delay(node.name, Duration.ofMillis(10)));
          int before = (int) it.service.consensus.log().count();
          it.driver.start("prepare", () -> it.client.prepareFence(LOG));
          it.driver.sleep(Duration.ofMillis(10));
          FencedLog fenced = it.client.fenceExistingLog(LOG);

          assertThat(it.service.consensus.logFrom(before).filter(Command::hasEndLogs))
              .as("the mark and one seal")
              .hasSize(2);
          assertThat(it.entriesIn(LOG, fenced)).isEqualTo(5);
        });
  }

  /** Preparations fall on every step of an append, and of the making of new segments. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aWriterThatLivesGoesOnAndLosesNothing(int racks) {
    RepairScenario.runAtNewest(
        scratch,
        racks,
        racks,
        it -> {
          LogWriter writer = it.startLog(LOG, 0);
          for (int entry = 0; entry < 100; entry++) {
            it.driver.start("prepare", () -> it.client.prepareFence(LOG));
            it.driver.sleep(Duration.ofNanos(entry * 200_000L));
            long start = it.driver.nanos();
            assertThat(writer.append(new byte[1]).join()).isEqualTo(entry);
            assertThat(it.driver.since(start)).isLessThan(SECOND.dividedBy(5));
          }

          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(100);
        });
  }

  @Test
  void aMissingLogsNameStaysFree() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          assertThat(it.client.prepareFence(LOG)).isEmpty();
          assertThat(it.client.list("", "", 9)).isEmpty();
        });
  }

  @Test
  void aLateTwinOfAFenceDoesNotBringADeletedLogBack() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.startLog(LOG, 1);
          it.client.delete(LOG);
          Command fence =
              it.service.consensus.log().filter(Command::hasEndLogs).findFirst().orElseThrow();

          it.service.catalog.call(CatalogGrpc.getEndLogsMethod(), fence.getEndLogs(), SECOND);

          assertThat(it.client.list("", "", 9)).isEmpty();
        });
  }

  @Test
  void copiesThatLackTheLastFrameAreExtendedAndNoneIsMadeAnew() {
    RepairScenario.run(
        scratch,
        5,
        10,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          Segment segment = it.segmentsOf(LOG).getFirst();
          List<String> nodes = segment.getCopiesList().stream().map(Copy::getNode).toList();
          nodes.subList(1, 3).forEach(node -> it.service.simulation.links().cut("client-2", node));
          var _ = writer.append(new byte[1]);
          it.driver.sleep(Duration.ofMillis(20));
          it.service.clients.getLast().pause();
          List<Object> files = inodesOf(segment, it.folder);

          FencedLog fenced = it.client.fenceLog(LOG);

          assertThat(inodesOf(segment, it.folder)).hasSize(3).isEqualTo(files);
          it.node(nodes.getFirst()).kill();
          assertThat(it.entriesIn(LOG, fenced)).isEqualTo(6);
        });
  }

  private static List<Object> inodesOf(Segment segment, Path folder) throws IOException {
    String name = SegmentId.of(segment.getId()).toString();
    var inodes = new ArrayList<Object>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path copy : all.filter(it -> it.endsWith(name)).sorted().toList()) {
        inodes.add(Files.readAttributes(copy, BasicFileAttributes.class).fileKey());
      }
    }
    return inodes;
  }

  /** Only one copy has the last frame, and the disks of all other nodes but one hang. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSealThatMustCopyItsSegmentDoesNotWaitOutAHungDisk(int hung) {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          it.service
              .fileNodes
              .subList(1, 3)
              .forEach(node -> it.service.simulation.links().cut("client-2", node.name));
          var _ = writer.append(new byte[1]);
          it.driver.sleep(Duration.ofMillis(20));
          it.service.clients.getLast().pause();
          it.service.fileNodes.get(hung).disk().set(SimulatedDisk.Condition.STALLED);
          long start = it.driver.nanos();

          assertThat(it.client.fenceLog(LOG).end()).isEqualTo(6);

          assertThat(it.driver.since(start)).isLessThan(SECOND);
        });
  }
}
