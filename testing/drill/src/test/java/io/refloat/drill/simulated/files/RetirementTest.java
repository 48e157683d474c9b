package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CommitFileRequest;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.NodeUsage;
import io.refloat.protocol.files.NodesRequest;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.Retirement;
import io.refloat.protocol.files.SealRequest;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** File nodes leave and come back, in virtual time. */
class RetirementTest {
  private static final int FILE_BYTES = 100 << 10;

  @TempDir Path scratch;

  @Test
  void aNodeIsEmptiedUnderALiveLogAndANewLeaderAndIsFilledAgainWhenItReturns() {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          it.write(80, FILE_BYTES);
          LogWriter log = it.client.createLog(new StoragePath("log"));
          log.append(new byte[1]).join();
          it.set(RepairSettings.newBuilder().setMaxBytesPerSecond(1 << 20));
          FileNodeHost leaving = it.service.fileNodes.getFirst();

          it.service.catalog.retire(List.of(leaving.name), false, WAIT);
          it.driver.sleep(SECOND);
          it.restartLeader();
          assertThat(it.status().getFileNodes(0).getRetirement()).isEqualTo(Retirement.RETIRING);
          it.service.awaitRetired(leaving);
          leaving.kill();
          it.write(10, FILE_BYTES);
          log.append(new byte[1]).join();
          it.driver.sleep(WAIT);
          assertThat(it.status().getUsage(0).getCopies()).isZero();
          assertThat(it.status().getUnderReplicated()).isZero();

          leaving.start();
          it.service.returnToService(leaving);
          it.await(300, status -> areEven(status.getUsageList()));
        });
  }

  @Test
  void aRackThatReturnsAfterRepairGetsItsShareAndNoDiskKeepsASurplusCopy() {
    RepairScenario.run(
        scratch,
        4,
        8,
        it -> {
          it.write(200, FILE_BYTES);
          List<FileNodeHost> rack =
              List.of(it.service.fileNodes.get(0), it.service.fileNodes.get(4));
          for (FileNodeHost node : rack) {
            node.kill();
          }
          it.await(
              60, status -> status.getUsage(0).getCopies() + status.getUsage(4).getCopies() == 0);

          rack.forEach(FileNodeHost::start);

          it.await(300, status -> areEven(status.getUsageList()));
          it.driver.sleep(WAIT.multipliedBy(4));
          assertThat(copiesOnDisks(it.folder)).isEqualTo(3 * 200);
        });
  }

  @Test
  void aWriterThatIsLateCannotListACopyOnARetiredNode() {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          FileNodeHost retired = it.service.retireAny();
          it.service.awaitRetired(retired);
          int era =
              it.service
                  .catalog
                  .call(CatalogGrpc.getNodesMethod(), NodesRequest.getDefaultInstance(), WAIT)
                  .getEra();
          var late = CommitFileRequest.newBuilder().setPath("late");
          late.getFileBuilder().getIdBuilder().setEra(era).setRandom(1);
          late.getFileBuilder().getSealedBuilder().setLength(1).setEnd(1);
          late.getFileBuilder().addCopiesBuilder().setNode(retired.name);

          assertThat(
                  it.service
                      .catalog
                      .call(CatalogGrpc.getCommitFileMethod(), late.build(), WAIT)
                      .getOutcome())
              .isEqualTo(Outcome.EXPIRED);
        });
  }

  @Test
  void norCanASealerThatIsLate() {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          FileNodeHost retired = it.service.retireAny();
          it.service.awaitRetired(retired);
          var path = new StoragePath("log");
          it.startLog(path, 1);
          var lookup = LookupRequest.newBuilder().setPath(path.name()).build();
          Log log = it.service.catalog.call(CatalogGrpc.getLookupMethod(), lookup, WAIT).getLog();
          var late = SealRequest.newBuilder().setPath(path.name()).setLog(log.getId());
          var segment = late.addSegmentsBuilder().setId(log.getSegments(0).getId());
          segment.getSealedBuilder().setLength(1).setEnd(1);
          segment.addCopiesBuilder().setNode(log.getSegments(0).getCopies(0).getNode());
          segment.addCopiesBuilder().setNode(retired.name);

          it.service.catalog.call(CatalogGrpc.getSealMethod(), late.build(), WAIT);

          assertThat(it.segmentsOf(path)).contains(log.getSegments(0));
        });
  }

  @Test
  void nodesThatTheDataNeedsCannotRetire() {
    RepairScenario.run(
        scratch,
        3,
        4,
        it -> {
          for (List<String> names :
              List.of(
                  List.of("file-node-2"),
                  List.of("file-node-1", "file-node-4"),
                  List.of("file-node-1", "nobody"))) {
            assertThatIllegalArgumentException()
                .isThrownBy(() -> it.service.catalog.retire(names, false, WAIT));
          }
          assertThat(it.status().getFileNodesList())
              .allMatch(node -> node.getRetirement() == Retirement.IN_SERVICE);
        });
  }

  @Test
  void aRetirementThatHasBegunIsNotRefusedLaterForWantOfNodes() {
    RepairScenario.run(
        scratch,
        3,
        4,
        it -> {
          List<String> leaving = List.of("file-node-4");
          it.service.catalog.retire(leaving, false, WAIT);
          it.service.fileNodes.get(1).kill();
          it.service.simulation.driver().sleep(WAIT);

          assertThatCode(() -> it.service.catalog.retire(leaving, false, WAIT))
              .doesNotThrowAnyException();
        });
  }

  @Test
  @KnownBug(id = "RD45", failsWith = "add some first")
  void twoRacksCanGiveWayToTwoNewOnes() {
    assertTwoRacksGiveWayTo(List.of("new-1", "new-2"));
  }

  @Test
  void theyCanIfTheNewOnesTakeTheirNames() {
    assertTwoRacksGiveWayTo(List.of("rack-1", "rack-2"));
  }

  private void assertTwoRacksGiveWayTo(List<String> racks) {
    RepairScenario.runAtNewest(
        scratch,
        2,
        4,
        it -> {
          it.write(20, 100);
          List<FileNodeHost> old = List.copyOf(it.service.fileNodes);
          for (int i = 0; i < old.size(); i++) {
            it.service.addFileNode(racks.get(i % 2)).start();
          }
          it.service.awaitRepair(List.of());

          List<String> names = old.stream().map(node -> node.name).toList();
          assertThatCode(() -> it.service.catalog.retire(names, false, WAIT))
              .doesNotThrowAnyException();
          for (FileNodeHost node : old) {
            it.service.awaitRetired(node);
            node.kill();
          }
        });
  }

  private static boolean areEven(List<NodeUsage> usage) {
    var bytes = usage.stream().mapToLong(NodeUsage::getBytes).summaryStatistics();
    return bytes.getMin() > 0.9 * bytes.getAverage() && bytes.getMax() < 1.1 * bytes.getAverage();
  }

  private static long copiesOnDisks(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toFile().length() > FILE_BYTES).count();
    }
  }
}
