package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.restartCoordinators;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.admin.CheckReply;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which the coordinators' logs and snapshots come to share three disks. */
class StateOnThreeDisksTest {
  private static final long SELDOM = 100_000;
  private static final long NEVER = 0;
  private static final int REPAIR_WAIT_SECONDS = 10;
  private static final String TWIN = "procedures/twin/";
  private static final String SNAPSHOT = "procedures/snapshot/";

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {TWIN, SNAPSHOT})
  void theStateOutlivesThreeDisksOnceTheClusterHasGrown(String doomed) {
    run(
        3,
        SELDOM,
        ClusterVersion.NEWEST,
        it -> {
          it.grow();
          it.pass(20);
          it.assertOutlivesTheDisksOf(doomed);
        });
  }

  /** The longer absence has repair copy the sealed parts too. */
  @ParameterizedTest
  @CsvSource({"3, " + TWIN, "30, " + TWIN, "30, " + SNAPSHOT})
  void andOnceANodeThatWasAwayIsBack(int secondsAway, String doomed) {
    run(
        4,
        SELDOM,
        ClusterVersion.NEWEST,
        it -> {
          FileNodeHost node = it.nodeWithoutTheTwin();
          node.kill();
          it.pass(secondsAway);
          node.start();
          it.pass(40);
          it.assertOutlivesTheDisksOf(doomed);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void andAsSoonAsACheckIsCleanAfterTheUpgradeThatBringsTheTwin(int fileNodes) {
    run(
        fileNodes,
        SELDOM,
        new ClusterVersion(10),
        it -> {
          List<String> ofTheOnlyLog = it.holders("procedures/log/");
          it.admin().submit(OperationRequest.finalizeUpgrade());
          it.pass(1);
          assertThat(it.entries(TWIN)).hasSize(1);
          assertThat(it.admin().check().getViolationsList()).isEmpty();
          it.assertOutlives(ofTheOnlyLog);
        });
  }

  @Test
  void aCheckFailsWhileThatIsNotMended() {
    run(
        3,
        NEVER,
        ClusterVersion.NEWEST,
        it -> {
          assertThat(it.admin().check().getViolationsList()).isEmpty();
          it.grow();
          it.pass(5);

          assertThat(it.admin().check().getViolationsList())
              .containsExactly(
                  "the coordinators' state would be lost with the disks of"
                      + " file-node-1, file-node-2, file-node-3");
        });
  }

  @Test
  void andWarnsWhileTooFewNodesAreUpToMendIt() {
    run(
        4,
        SELDOM,
        ClusterVersion.NEWEST,
        it -> {
          assertThat(it.admin().check().getWarningsList()).isEmpty();
          it.nodeWithoutTheTwin().kill();
          it.pass(30);

          CheckReply reply = it.admin().check();
          assertThat(reply.getViolationsList()).isEmpty();
          assertThat(reply.getWarningsList()).singleElement().asString().contains("too few");
        });
  }

  @Test
  void aSoundClusterMakesNoSnapshotForIt() {
    run(
        6,
        SELDOM,
        ClusterVersion.NEWEST,
        it -> {
          it.pass(30);
          assertThat(it.entries(SNAPSHOT)).hasSize(1);
        });
  }

  private interface Script {
    void play(Scene scene) throws Exception;
  }

  /** Begins with one table, and after the first snapshot is due. */
  private void run(int fileNodes, long snapshotEvery, ClusterVersion version, Script script) {
    Simulation.run(
        1,
        simulation -> {
          try (var store =
              new StoreOnFileService(
                  simulation,
                  Timeouts.DEFAULT,
                  snapshotEvery,
                  scratch,
                  fileNodes,
                  SECOND.multipliedBy(REPAIR_WAIT_SECONDS),
                  version)) {
            store.start();
            var scene = new Scene(simulation, store);
            scene
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            scene.pass(12);
            script.play(scene);
          }
        });
  }

  private record Scene(Simulation simulation, StoreOnFileService store) {
    Admin admin() {
      return store.connect(ClientOptions.DEFAULT.withTimeout(SECOND.multipliedBy(120))).admin();
    }

    void pass(int seconds) throws InterruptedException {
      simulation.driver().sleep(SECOND.multipliedBy(seconds));
    }

    void grow() {
      for (int rack = 1; rack <= 3; rack++) {
        store.files().addFileNode(StoreOnFileService.rack(rack)).start();
      }
    }

    FileNodeHost nodeWithoutTheTwin() {
      List<String> holders = holders(TWIN);
      return store.files().fileNodes.stream()
          .filter(node -> !holders.contains(node.name))
          .findFirst()
          .orElseThrow();
    }

    void assertOutlivesTheDisksOf(String folder) throws IOException {
      assertOutlives(holders(folder));
    }

    void assertOutlives(List<String> holders) throws IOException {
      List<FileNodeHost> doomed =
          store.files().fileNodes.stream().filter(node -> holders.contains(node.name)).toList();
      assertThat(doomed).hasSize(3);
      for (FileNodeHost node : doomed) {
        node.kill();
        node.files().wipe();
      }
      restartCoordinators(store);
      doomed.forEach(StorageHost::start);

      assertThat(admin().tables()).hasSize(1);
    }

    /** Those of the folder's newest file, or of the last part of its newest log. */
    List<String> holders(String folder) {
      EntryReply entry = entries(folder).getLast();
      Segment segment =
          entry.hasFile()
              ? entry.getFile()
              : entry.getLog().getSegmentsList().stream()
                  .filter(it -> it.getAcknowledged() > 0 || it.getSealed().getLength() > 0)
                  .max(
                      Comparator.comparingLong(
                          it -> it.hasSealed() ? it.getSealed().getEnd() : Long.MAX_VALUE))
                  .orElseThrow();
      return segment.getCopiesList().stream().map(Copy::getNode).toList();
    }

    List<EntryReply> entries(String folder) {
      try (SharedStorage storage = store.storage()) {
        return storage.list(folder, "", 100).stream()
            .map(path -> LookupRequest.newBuilder().setPath(path.name()).build())
            .map(
                it ->
                    store
                        .files()
                        .catalog
                        .call(CatalogGrpc.getLookupMethod(), it, RepairScenario.WAIT))
            .toList();
      }
    }
  }
}
