package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.simulation.Links;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair must tell a sound file node from one that is of no use. */
class NodeHealthTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatACrashLeavesBehindALogIsNoDamage(boolean isAlsoRotten) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(LOG, 0);
          for (int i = 0; i < 20; i++) {
            writer.append(new byte[4_000]).join();
          }
          FileNodeHost node = it.node("file-node-1");
          Path copy = node.pathOf(SegmentId.of(it.segmentsOf(LOG).getFirst().getId()));
          if (isAlsoRotten) {
            it.client.fenceLog(LOG);
          }
          node.kill();
          byte[] bytes = Files.readAllBytes(copy);
          bytes[isAlsoRotten ? 1_000 : bytes.length - 1_000] = 7;
          Files.write(copy, bytes);
          node.start();
          it.driver.sleep(Duration.ofSeconds(40));

          assertThat(node.process().metrics().value("refloat_damaged_copies_total") > 0)
              .isEqualTo(isAlsoRotten);
        });
  }

  @Test
  void nodesStayAliveIfItIsTheCatalogThatCannotCallOut() {
    RepairScenario.runAtNewest(
        scratch,
        4,
        4,
        it -> {
          for (CatalogHost member : it.service.consensus.members()) {
            it.service.fileNodes.forEach(
                node -> it.service.simulation.links().ignore(member.name, node.name));
          }
          it.driver.sleep(Duration.ofSeconds(60));

          assertThat(it.status().getFileNodesList()).allMatch(node -> node.getAlive());
        });
  }

  @Test
  void theCopiesOfANodeThatNobodyCanCallAreMadeAgain() {
    RepairScenario.runAtNewest(
        scratch,
        4,
        4,
        it -> {
          it.write(20, 100);
          Links links = it.service.simulation.links();
          it.service.hosts().forEach(host -> links.ignore(host.name, "file-node-1"));
          links.ignore(it.service.clients.getFirst().host(), "file-node-1");
          it.driver.sleep(Duration.ofSeconds(130));

          assertThat(it.files.stream().filter(file -> it.holdersOf(file).contains("file-node-1")))
              .as("files with a copy out of reach")
              .isEmpty();
        });
  }

  @Test
  void oneSlowDiskHoldsUpNoRepairThatSoundOnesCanDo() {
    RepairScenario.runAtNewest(
        scratch,
        5,
        5,
        it -> {
          it.write(600, 100);
          SimulatedDisk slow = it.node("file-node-2").disk();
          slow.setLatency(Duration.ofSeconds(5));
          slow.setReadLatency(Duration.ofSeconds(5));
          it.node("file-node-1").kill();
          it.driver.sleep(RepairScenario.WAIT.plusSeconds(30));

          assertThat(it.status().getUnderReplicated()).as("files that lack a copy").isZero();
        });
  }
}
