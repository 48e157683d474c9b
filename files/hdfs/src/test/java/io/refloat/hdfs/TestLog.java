package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.hdfs.log.AcknowledgedLength;
import io.refloat.hdfs.log.HdfsLogWriter;
import io.refloat.hdfs.log.LogDirectory;
import io.refloat.hdfs.log.SegmentRecovery;
import io.refloat.hdfs.log.TestSegments;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.LogReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.Side;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/** A log whose writer has a client of its own, so that it can crash. Entries hold their numbers. */
final class TestLog {
  private static final Executor THREADS = task -> Thread.ofPlatform().daemon().start(task);

  final StoragePath path;

  private final TestHdfs hdfs;
  private final HdfsTree tree;
  private final LogDirectory directory;
  private final HdfsLogWriter writer;
  private long appended;

  TestLog(TestHdfs hdfs, String name) throws IOException {
    this.hdfs = hdfs;
    Environment environment = Environment.system();
    path = new StoragePath(name);
    tree = hdfs.tree();
    var root = new StoreRoot(tree, environment, hdfs.address(), "/store");
    directory = LogDirectory.create(root, path, false).orElseThrow();
    var recovery = new SegmentRecovery(root, environment, THREADS);
    writer = new HdfsLogWriter(directory, Side.ANY, recovery, environment, THREADS, () -> {});
  }

  CompletableFuture<Long> append() {
    return writer.append(ByteBuffer.allocate(Long.BYTES).putLong(appended++).array());
  }

  /** Each in a batch of its own. */
  TestLog write(int entries) {
    for (int i = 0; i < entries; i++) {
      append().join();
    }
    return this;
  }

  /** The paths of the files that the writer has made, even after its crash. */
  List<String> files() throws IOException {
    try (HdfsTree other = hdfs.tree()) {
      return other.list(HdfsTree.pathOf(directory.inode()) + "/open").orElseThrow().stream()
          .map(file -> HdfsTree.pathOf(file.getFileId()))
          .toList();
    }
  }

  LocatedBlock lastBlock() throws IOException {
    try (DFSClient client = hdfs.hadoopClient()) {
      return Objects.requireNonNull(
          client.getLocatedBlocks(files().getLast(), 0).getLastLocatedBlock());
    }
  }

  void addLastSegmentAgain() throws IOException {
    String open = HdfsTree.pathOf(directory.inode()) + "/open";
    TestSegments.addAgain(directory, tree.list(open).orElseThrow().getLast());
  }

  /** As if the writer had moved on from its first segment, and had closed only the second. */
  void addEmptySegment() throws IOException {
    try (HdfsTree other = hdfs.tree()) {
      TestSegments.addEmpty(other, HdfsTree.pathOf(directory.inode()) + "/open", appended);
    }
  }

  /** Leaves its segment open, as it is before the NameNode has a record of its length. */
  void crash() throws IOException {
    stopWriter();
    try (HdfsTree other = hdfs.tree()) {
      String open = HdfsTree.pathOf(directory.inode()) + "/open";
      for (HdfsFileStatus file : other.list(open).orElse(List.of())) {
        other
            .client()
            .setXAttr(
                HdfsTree.pathOf(file.getFileId()),
                AcknowledgedLength.ATTRIBUTE,
                new byte[Long.BYTES],
                EnumSet.allOf(XAttrSetFlag.class));
      }
    }
  }

  /**
   * Appends until so many bytes are on record for a segment with three copies, and leaves it open.
   */
  void writeAndCrashOnceRecorded(int bytes) throws IOException {
    await()
        .atMost(TestHdfs.PATIENCE)
        .until(() -> write(5).recordedBytes() >= bytes && lastBlock().getLocations().length == 3);
    stopWriter();
  }

  private long recordedBytes() throws IOException {
    byte[] value = tree.client().getXAttrs(files().getLast()).get(AcknowledgedLength.ATTRIBUTE);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  private void stopWriter() throws IOException {
    tree.segmentClient().closeAllFilesBeingWritten(true);
    tree.close();
    writer.close();
  }

  void assertWholeOnceFenced(SharedStorage storage) {
    assertThat(storage.fenceLog(path).end()).isEqualTo(appended);
    var numbers = new ArrayList<Long>();
    try (LogReader reader = storage.readLog(path, 0)) {
      while (reader.next(TestHdfs.PATIENCE) instanceof LogReader.Entries found) {
        found.entries().forEach(entry -> numbers.add(ByteBuffer.wrap(entry).getLong()));
      }
    }
    assertThat(numbers).isEqualTo(LongStream.range(0, appended).boxed().toList());
  }
}
