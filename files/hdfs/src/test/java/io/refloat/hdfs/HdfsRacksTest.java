package io.refloat.hdfs;

import static io.refloat.storage.StorageException.Reason.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of three racks, of which the first is up before the others. */
class HdfsRacksTest {
  private static final List<String> FIRST_RACK = List.of("a1", "a2");
  private static final List<String> OTHER_RACKS = List.of("b1", "c1");

  /** Or HDFS would soon copy a block to a second rack by itself. */
  private static final Map<String, String> NO_REPAIR =
      Map.of("dfs.namenode.redundancy.interval.seconds", "1h");

  @Test
  void dataNodesThatARestartedNameNodeHasNotHeardFromAreMissed(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "a2", "b1", "c1"), NO_REPAIR);
        SharedStorage storage = hdfs.connect()) {
      commit(storage, "file");
      awaitMeasured(storage);
      assertThat(storage.space().lacksNodes()).isFalse();

      hdfs.stop(List.of("a2"));
      hdfs.restartNameNode();
      await().atMost(TestHdfs.PATIENCE).until(() -> storage.space().lacksNodes());
      hdfs.start(List.of("a2"));
      await().atMost(TestHdfs.PATIENCE).until(() -> !storage.space().lacksNodes());

      hdfs.stop(List.of("c1"));
      hdfs.restartNameNode();
      try (SharedStorage newcomer = hdfs.connect()) {
        assertThat(newcomer.clusterId()).isEqualTo(storage.clusterId());
        await().atMost(TestHdfs.PATIENCE).until(() -> newcomer.space().lacksNodes());
      }
    }
  }

  @Test
  void aNewcomerMissesADataNodeWhoseRackIsBack(@TempDir Path disks) throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "a2", "b1"), NO_REPAIR);
        SharedStorage storage = hdfs.connect()) {
      commit(storage, "file");

      hdfs.stop(List.of("a2"));
      hdfs.restartNameNode();

      try (SharedStorage newcomer = hdfs.connect()) {
        assertThat(newcomer.clusterId()).isEqualTo(storage.clusterId());
        await().atMost(TestHdfs.PATIENCE).until(() -> newcomer.space().lacksNodes());
        hdfs.start(List.of("a2"));
        await().atMost(TestHdfs.PATIENCE).until(() -> !newcomer.space().lacksNodes());
      }
    }
  }

  @Test
  void theRoomForFilesAllowsForThreeCopies(@TempDir Path disks) throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), NO_REPAIR);
        var client = hdfs.hadoopClient();
        SharedStorage storage = hdfs.connect()) {
      await()
          .atMost(TestHdfs.PATIENCE)
          .until(() -> storage.measureRoom() <= client.getDiskStatus().getRemaining() / 3);
    }
  }

  private static void awaitMeasured(SharedStorage storage) {
    await().atMost(TestHdfs.PATIENCE).until(() -> storage.measureRoom() < Long.MAX_VALUE);
  }

  @Test
  void onceThreeRacksHaveBeenSeenNothingIsAcknowledgedFromOne(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, FIRST_RACK, NO_REPAIR)) {
      TestLog idle = new TestLog(hdfs, "idle").write(3);
      hdfs.start(OTHER_RACKS);
      await("the idle log leaves its rack")
          .atMost(TestHdfs.PATIENCE)
          .until(() -> racksOf(idle) > 1);
      idle.write(3).crash();
      try (SharedStorage storage = hdfs.connect()) {
        idle.assertWholeOnceFenced(storage);
      }

      hdfs.stop(OTHER_RACKS);
      hdfs.restartNameNode();
      try (SharedStorage storage = hdfs.connect()) {
        assertWritesWaitForASecondRack(hdfs, storage);
      }
    }
  }

  private static void assertWritesWaitForASecondRack(TestHdfs hdfs, SharedStorage storage)
      throws IOException {
    assertThatThrownBy(() -> commit(storage, "during"))
        .hasFieldOrPropertyWithValue("reason", UNAVAILABLE);
    CompletableFuture<Long> append = storage.createLog(new StoragePath("log")).append(new byte[1]);
    assertThatThrownBy(() -> append.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    try (FileWriter large = storage.createFile(new StoragePath("large"))) {
      large.write(ByteBuffer.allocate(31 << 20));
      hdfs.start(OTHER_RACKS.subList(0, 1));
      assertThat(append.join()).isZero();
      large.write(ByteBuffer.allocate(2 << 20));
      assertThatThrownBy(large::commit, "only its last block is in two racks")
          .hasFieldOrPropertyWithValue("reason", UNAVAILABLE);
    }
    commit(storage, "after");
  }

  private static void commit(SharedStorage storage, String name) {
    try (FileWriter file = storage.createFile(new StoragePath(name))) {
      file.write(ByteBuffer.allocate(1));
      file.commit();
    }
  }

  private static long racksOf(TestLog log) throws IOException {
    return Stream.<DatanodeInfo>of(log.lastBlock().getLocations())
        .map(DatanodeInfo::getNetworkLocation)
        .distinct()
        .count();
  }
}
