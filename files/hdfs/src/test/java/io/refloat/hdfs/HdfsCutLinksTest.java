package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.hdfs.local.LocalDaemons;
import io.refloat.hdfs.log.TestSegments;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.knownbug.KnownBug;
import io.refloat.storage.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.io.IOUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of a writer's decision to avoid one end of a cut link. */
class HdfsCutLinksTest {
  /** So that a probe gets the DataNodes that it asks for, and a dead one is still offered. */
  private static final Map<String, String> OFFERS_ANY =
      Map.of(
          "dfs.namenode.redundancy.considerLoad", "false",
          "dfs.namenode.avoid.write.stale.datanode", "false");

  private static final Map<String, String> WAITS_AT_A_CUT =
      Map.of("dfs.client.socket-timeout", "60000");

  @Test
  void anAvoidedDataNodeIsUsedAgainWhenTheOtherEndOfItsLinkDies(@TempDir Path disks)
      throws Exception {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_ANY, WAITS_AT_A_CUT);
        HdfsTree tree = hdfs.tree()) {
      var root = new StoreRoot(tree, Environment.system(), hdfs.address(), "/store");
      try (var _ = hdfs.cutBetweenRacks('a', 'b')) {
        suspectUntilTheLastIsAvoided(root, "c1", "a1", "b1");
        hdfs.stop(List.of("a1"));
      }
      await()
          .atMost(Duration.ofSeconds(15))
          .ignoreExceptions()
          .untilAsserted(
              () -> assertThat(pipelineOfANewSegment(root)).containsExactlyInAnyOrder("b1", "c1"));
      assertThat(tree.disks().anyHangs(named(tree, "b1"))).isFalse();
    }
  }

  @Test
  void aSlowDiskIsUsedAgainWhenTooFewOthersAreLeft(@TempDir Path disks) throws Exception {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_ANY, WAITS_AT_A_CUT);
        HdfsTree tree = hdfs.tree();
        var _ = hdfs.slowDiskOf("b1", Duration.ofSeconds(2))) {
      var root = new StoreRoot(tree, Environment.system(), hdfs.address(), "/store");
      suspectUntilTheLastIsAvoided(root, "c1", "a1", "b1");
      hdfs.stop(List.of("a1"));

      assertThat(pipelineOfANewSegment(root)).containsExactlyInAnyOrder("b1", "c1");
    }
  }

  @Test
  void orWhenTheOthersAreAllInOneRackOfThree(@TempDir Path disks) throws Exception {
    try (var hdfs =
            new TestHdfs(disks, List.of("a1", "a2", "b1", "c1"), OFFERS_ANY, WAITS_AT_A_CUT);
        HdfsTree tree = hdfs.tree();
        var _ = hdfs.slowDiskOf("b1", Duration.ofSeconds(2))) {
      var root = new StoreRoot(tree, Environment.system(), hdfs.address(), "/store");
      suspectUntilTheLastIsAvoided(root, "c1", "a1", "b1");
      root.redundancy().require(named(tree, "a1", "b1", "c1"));
      hdfs.stop(List.of("c1"));

      assertThat(pipelineOfANewSegment(root)).contains("b1");
    }
  }

  @Test
  @KnownBug(id = "E26", failsWith = "[an end of the first link is avoided]")
  void aCutLinkStaysAvoidedWhenAnotherIsFound(@TempDir Path disks) throws Exception {
    List<String> names = List.of("a1", "a2", "b1", "c1");
    try (var hdfs = new TestHdfs(disks, names, OFFERS_ANY, WAITS_AT_A_CUT);
        HdfsTree tree = hdfs.tree();
        var _ = hdfs.cutBetweenRacks('a', 'b')) {
      var root = new StoreRoot(tree, Environment.system(), hdfs.address(), "/store");
      suspectUntilTheLastIsAvoided(root, "c1", "a1", "b1");
      suspectUntilTheLastIsAvoided(root, "c1", "b1", "a2");
      assertThat(tree.disks().anyHangs(named(tree, "a1", "b1")))
          .as("an end of the first link is avoided")
          .isTrue();
    }
  }

  /** Two DataNodes with the advised timeout, as when the third is dead. */
  @Test
  @KnownBug(id = "E40", failsWith = "stays on the DataNodes that it began on")
  void aSegmentWaitsForADiskThatItCannotDoWithout(@TempDir Path disks) throws Exception {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1"), OFFERS_ANY);
        HdfsTree tree = hdfs.tree()) {
      DFSOutputStream out = tree.createSegment("/segment", 1 << 20, Side.ANY);
      ThrowingCallable syncTwice =
          () -> {
            for (int i = 0; i < 2; i++) {
              out.write(new byte[HdfsTree.CHUNK_BYTES]);
              out.hsync();
            }
          };
      assertThatCode(syncTwice).doesNotThrowAnyException();
      String first = LocalDaemons.nameOf(out.getPipeline()[0]);
      try (var _ = hdfs.slowDiskOf(first, Duration.ofMillis(7_500))) {
        assertThatCode(syncTwice).doesNotThrowAnyException();
        assertThat(HdfsTree.pipelineOf(out)).hasSize(2);
      } finally {
        IOUtils.closeStream(out);
      }
    }
  }

  @Test
  void theNameNodeKeepsNoRoomForASpareThatFailed(@TempDir Path disks) throws Exception {
    var givesUpSoon = Map.of("dfs.client.socket-timeout", "300");
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1"), OFFERS_ANY, givesUpSoon);
        HdfsTree tree = hdfs.tree();
        var _ = hdfs.breakLinks()) {
      var root = new StoreRoot(tree, Environment.system(), hdfs.address(), "/store");

      assertThatIOException().isThrownBy(() -> TestSegments.openAndDiscardSpare(root));

      assertThat(List.of(hdfs.blocksExpectedOn("a1"), hdfs.blocksExpectedOn("b1"))).containsOnly(0);
    }
  }

  private static void suspectUntilTheLastIsAvoided(StoreRoot root, String... names)
      throws IOException {
    root.clusterId();
    List<DatanodeInfo> pipeline = named(root.tree(), names);
    var disks = root.tree().disks();
    long before = disks.found();
    await()
        .atMost(TestHdfs.PATIENCE)
        .until(
            () -> {
              if (disks.found() > before && disks.anyHangs(List.of(pipeline.getLast()))) {
                return true;
              }
              disks.suspect(pipeline, root);
              return false;
            });
  }

  private static List<String> pipelineOfANewSegment(StoreRoot root) throws IOException {
    try (DFSOutputStream out = root.tree().createSegment(root.stagingPath(), 1 << 20, Side.ANY)) {
      out.write(0);
      out.hsync();
      return HdfsTree.pipelineOf(out).stream().map(LocalDaemons::nameOf).toList();
    }
  }

  private static List<DatanodeInfo> named(HdfsTree tree, String... names) throws IOException {
    List<DatanodeInfo> all = tree.dataNodes(DatanodeReportType.ALL);
    return Stream.of(names)
        .flatMap(name -> all.stream().filter(node -> LocalDaemons.nameOf(node).equals(name)))
        .toList();
  }
}
