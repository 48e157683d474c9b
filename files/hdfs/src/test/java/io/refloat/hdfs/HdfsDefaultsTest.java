package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.refloat.environment.Environment;
import io.refloat.hdfs.TestHdfs.SilentPorts;
import io.refloat.hdfs.local.LocalDaemons;
import io.refloat.hdfs.log.TestSearch;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.LeaseLimit;
import io.refloat.knownbug.KnownBug;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.Side;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On an HDFS that lacks the settings that we advise. */
class HdfsDefaultsTest {
  private static final int NOBODY_LISTENS = 1;

  /** Its client waits 18 s for a pipeline, and a DataNode at least 8 s. */
  private static final Duration BEFORE_HADOOP_GIVES_UP = Duration.ofSeconds(5);

  /** The second keeps HDFS's own repairs away from the silent DataNode's port. */
  private static final Map<String, String> OFFERS_SILENT_NODES =
      Map.of(
          "dfs.namenode.avoid.write.stale.datanode", "false",
          "dfs.namenode.redundancy.interval.seconds", "1h");

  @Test
  void noNewPipelineWaitsForASilentDataNodeThatTheNameNodeOffers(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES);
        SharedStorage storage = hdfs.connect();
        SilentPorts silent = hdfs.silence("c1")) {
      try (FileWriter file = storage.createFile(new StoragePath("file"))) {
        file.write(ByteBuffer.allocate(1));
        file.commit();
      }
      TestLog log = new TestLog(hdfs, "log").write(3);
      assertThat(log.lastBlock().getLocations()).hasSize(2);
      log.crash();
      log.assertWholeOnceFenced(storage);
      assertThat(silent.wasInAPipeline()).isFalse();
    }
  }

  /** It would take that one for full when it is back. First it is silent, and then it refuses. */
  @Test
  void theNameNodeKeepsNoRoomForBlocksThatWentAroundADataNode(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES);
        HdfsTree whileSilent = hdfs.tree();
        HdfsTree whileRefusing = hdfs.tree()) {
      try (var _ = hdfs.silence("c1")) {
        assertAFileGoesAround("c1", hdfs, whileSilent, "/first");
      }
      assertAFileGoesAround("c1", hdfs, whileRefusing, "/second");
    }
  }

  private static void assertAFileGoesAround(String name, TestHdfs hdfs, HdfsTree tree, String path)
      throws IOException {
    try (DFSOutputStream out = tree.create(path, 1 << 20, Side.ANY)) {
      out.write(0);
    }
    assertThat(hdfs.blocksExpectedOn(name)).as(path).isZero();
    assertThat(tree.client().getFileInfo(path).getReplication()).isEqualTo((short) 3);
  }

  /**
   * Each disk hangs in turn, so that no lucky pipeline lets it pass. One writer is new each time.
   * For the other, each disk hangs just as the one that it avoids has healed.
   */
  @Test
  void aLogLeavesAHungDiskThoughThereAreOnlyThreeDataNodes(@TempDir Path disks) throws Exception {
    List<String> names = List.of("a1", "b1", "c1");
    var hadoopsDefault = Map.of("dfs.client.socket-timeout", "60000");
    try (var hdfs = new TestHdfs(disks, names, OFFERS_SILENT_NODES, hadoopsDefault);
        SharedStorage storage = hdfs.connect()) {
      TestLog log = new TestLog(hdfs, "log").write(1);
      for (String name : names) {
        TestLog fresh = new TestLog(hdfs, "log-" + name).write(1);
        try (var _ = hdfs.hangDiskOf(name)) {
          assertThat(CompletableFuture.allOf(fresh.append(), log.append()))
              .succeedsWithin(BEFORE_HADOOP_GIVES_UP);
        } finally {
          fresh.crash();
        }
      }
      await()
          .atMost(TestHdfs.PATIENCE)
          .ignoreExceptions()
          .until(() -> log.write(1).lastBlock().getLocations().length == names.size());
      log.crash();
      log.assertWholeOnceFenced(storage);
    }
  }

  @Test
  @KnownBug(id = "N39", failsWith = "Incomplete")
  void soDoesAFileThatIsBeingWritten(@TempDir Path disks) throws Exception {
    var hadoopsDefault = Map.of("dfs.client.socket-timeout", "60000");
    try (var hdfs =
            new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES, hadoopsDefault);
        SharedStorage storage = hdfs.connect();
        FileWriter file = storage.createFile(new StoragePath("file"))) {
      try (FileWriter control = storage.createFile(new StoragePath("control"))) {
        control.write(ByteBuffer.allocate(1));
        assumeTrue(
            timeOf(control::commit).compareTo(BEFORE_HADOOP_GIVES_UP) < 0,
            "the machine is as slow with sound disks");
      }
      file.write(ByteBuffer.allocate(1));
      CompletableFuture<?> ended = CompletableFuture.completedFuture(true);
      try (var _ = hdfs.hangDiskOf("c1")) {
        // A quick failure would do too, since a flush then writes its file again.
        ended =
            CompletableFuture.runAsync(
                    file::commit, task -> Environment.system().start("commit", task))
                .handle((_, _) -> true);
        assertThat(ended).succeedsWithin(BEFORE_HADOOP_GIVES_UP);
      } finally {
        ended.join();
      }
    }
  }

  /** A busy machine is slow over each offer, so their number decides how long an append waits. */
  @Test
  void aNameNodeIsAskedForOtherDataNodesOnlyIfItHasAny(@TempDir Path disks) throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES);
        HdfsTree tree = hdfs.tree()) {
      hdfs.stop(List.of("c1"));
      long before = hdfs.lastBlockId();
      assertThat(pipelineOfANewFile(tree, "/first")).hasSize(2);
      assertThat(hdfs.lastBlockId() - before).as("offers").isEqualTo(2);
      assertThat(tree.choice().exists()).isFalse();
      hdfs.start(List.of("d1"));
      assertThat(pipelineOfANewFile(tree, "/second")).hasSizeGreaterThanOrEqualTo(2);
      assertThat(tree.choice().exists()).isTrue();
    }
  }

  @Test
  void aSearchOnThreeDataNodesDoesNotPileUpSparesThatAreAlike(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES);
        HdfsTree tree = hdfs.tree()) {
      assertThat(pipelineOfANewFile(tree, "/file")).hasSize(3);
      assertThat(TestSearch.sparesBegunOn(tree)).isBetween(6, 10);
    }
  }

  private static List<DatanodeInfo> pipelineOfANewFile(HdfsTree tree, String path)
      throws IOException {
    try (DFSOutputStream out = tree.create(path, 1 << 20, Side.ANY)) {
      out.write(0);
      out.hsync();
      return HdfsTree.pipelineOf(out);
    }
  }

  /** The writer reaches it, and its disk is quick. */
  @Test
  void aLogLeavesADataNodeThatTheOthersCannotReach(@TempDir Path disks) throws Exception {
    var hadoopsDefault = Map.of("dfs.client.socket-timeout", "60000");
    try (var hdfs =
        new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES, hadoopsDefault)) {
      TestLog log = new TestLog(hdfs, "log").write(1);
      try (var _ = hdfs.cutLinksOf("c1")) {
        assertThat(log.append()).succeedsWithin(Duration.ofSeconds(10));
      } finally {
        log.crash();
      }
    }
  }

  /** A sync ends before the disk is found out, and so does each later probe of it. */
  @Test
  void aLogLeavesASlowDiskAndStaysAway(@TempDir Path disks) throws Exception {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES)) {
      TestLog log = new TestLog(hdfs, "log").write(1);
      try (var _ = hdfs.slowDiskOf("c1", Duration.ofSeconds(2))) {
        await()
            .atMost(Duration.ofSeconds(20))
            .ignoreExceptions()
            .during(Duration.ofSeconds(5))
            .until(() -> log.write(1).lastBlock().getLocations().length == 2);
      } finally {
        log.crash();
      }
    }
  }

  /** The log has 4 s to leave it. A busy machine can only make the last appends slower. */
  @Test
  @KnownBug(id = "N57", failsWith = "the slowest of the last appends")
  void andOneThatIsUnderASecondSlower(@TempDir Path disks) throws Exception {
    Duration delay = Duration.ofMillis(400);
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES)) {
      TestLog log = new TestLog(hdfs, "log").write(1);
      Duration control = slowestOfTheLastAppends(log);
      try (var _ = hdfs.slowDiskOf("c1", delay)) {
        assumeTrue(control.compareTo(delay) < 0, "the machine is as slow with sound disks");

        assertThat(slowestOfTheLastAppends(log))
            .as("the slowest of the last appends")
            .isLessThan(delay);
      } finally {
        log.crash();
      }
    }
  }

  private static Duration slowestOfTheLastAppends(TestLog log) {
    List<Duration> appends = Stream.generate(() -> timeOf(() -> log.write(1))).limit(20).toList();
    return Collections.max(appends.subList(10, 20));
  }

  private static Duration timeOf(Runnable work) {
    long start = Environment.system().nanos();
    work.run();
    return Environment.system().since(start);
  }

  /** Hadoop's client blames the first DataNode of a pipeline if none of them reports an error. */
  @Test
  void aFileIsNotRebuiltAroundADataNodeThatIsSilent(@TempDir Path disks) throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), OFFERS_SILENT_NODES);
        HdfsTree tree = hdfs.tree()) {
      DFSOutputStream out = tree.create("/file", 1 << 20, Side.ANY);
      out.write(new byte[200_000]);
      await()
          .atMost(TestHdfs.PATIENCE)
          .until(() -> tree.client().open("/file").getFileLength() > 0);
      List<DatanodeInfo> pipeline = HdfsTree.pipelineOf(out);
      try (var _ = hdfs.silenceCallsTo(pipeline.getLast())) {
        hdfs.stop(List.of(LocalDaemons.nameOf(pipeline.getFirst())));
        assertThatThrownBy(out::close).hasMessageContaining("of the pipeline are silent");
      }
    }
  }

  @Test
  void aNameNodeThatLetsLeasesRunOutIsRefusedAtTheStart(@TempDir Path disks) throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of(), Map.of(LeaseLimit.SETTING, "1200"));
        SharedStorage storage = hdfs.connectKnowingWebPort(hdfs.webPort());
        HdfsTree tree = hdfs.tree()) {
      assertThatThrownBy(storage::clusterId).hasMessageContaining("after 1200 s");
      tree.client().mkdirs("/store" + LeaseLimit.RECORD, null, true);
      assertThatThrownBy(() -> storage.createLog(new StoragePath("log")))
          .hasMessageContaining(LeaseLimit.SETTING);
    }
  }

  @Test
  void aNameNodeThatCannotBeAskedIsRefusedUntilItHasAnsweredOnce(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of(), Map.of());
        HdfsTree tree = hdfs.tree();
        SharedStorage shutOut = hdfs.connectKnowingWebPort(NOBODY_LISTENS);
        SharedStorage admitted = hdfs.connectKnowingWebPort(hdfs.webPort())) {
      assertThat(tree.delete(LeaseLimit.RECORD)).isTrue();
      assertThatThrownBy(shutOut::clusterId)
          .hasMessageContaining("'hdfs dfs -mkdir -p /store/leases-never-expire'");
      assertThat(admitted.clusterId()).isEqualTo(shutOut.clusterId());
    }
  }
}
