package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream.SyncFlag;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A segment that is open for writing, on the DataNodes that it began on. One sync at a time. */
final class SegmentPipeline {
  private static final Logger log = LoggerFactory.getLogger(SegmentPipeline.class);

  /** Small, since a fence reads the last segment to count its entries. */
  private static final long FULL_BYTES = 8 << 20;

  /** Never filled, so that a segment has one block and one pipeline. It holds any batch. */
  private static final long BLOCK_BYTES = 48 << 20;

  /** A sync that is merely slow ends in this time, and closing is cheaper than lease recovery. */
  private static final Duration LAST_SYNC_WAIT = Duration.ofSeconds(1);

  private final HdfsTree tree;
  private final DFSOutputStream out;
  private final DatanodeInfo[] nodes;
  private long bytes;
  private CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);

  private SegmentPipeline(HdfsTree tree, DFSOutputStream out) throws IOException {
    this.tree = tree;
    this.out = out;
    byte[] mark = LogBatch.MARK.encode();
    out.write(mark);
    // Lease recovery drops a block that the NameNode believes empty and knows no DataNodes for.
    out.hsync(EnumSet.of(SyncFlag.UPDATE_LENGTH));
    bytes = mark.length;
    DatanodeInfo[] pipeline = out.getPipeline();
    nodes = pipeline == null ? new DatanodeInfo[0] : pipeline;
    tree.requireEnoughCopies(nodes.length);
  }

  /** A spare in the staging directory, which all its DataNodes have just synced. */
  static SegmentPipeline open(StoreRoot root) throws IOException {
    DFSOutputStream out = root.tree().create(root.stagingPath(), BLOCK_BYTES);
    try {
      return new SegmentPipeline(root.tree(), out);
    } catch (IOException e) {
      discard(root.tree(), out);
      throw e;
    }
  }

  long inode() {
    return out.getFileId();
  }

  boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  boolean hasRoomFor(byte[] batch) {
    return bytes + batch.length < BLOCK_BYTES;
  }

  /** Succeeds once every DataNode has the batch on its disk. */
  CompletableFuture<Void> sync(byte[] batch, Executor threads) {
    bytes += batch.length;
    var done = new CompletableFuture<Void>();
    threads.execute(
        () -> {
          try {
            writeAndSync(batch);
            done.complete(null);
          } catch (IOException | RuntimeException e) {
            done.completeExceptionally(e);
          }
        });
    lastSync = done;
    return done;
  }

  private void writeAndSync(byte[] batch) throws IOException {
    out.write(batch);
    out.hsync();
    // Hadoop's client drops and replaces DataNodes without a word, and does not sync what it copies
    // to a new one. Its sync also returns as if all were well when the stream is closed under it.
    if (!Arrays.equals(out.getPipeline(), nodes)) {
      throw new IOException("the pipeline " + this + " has changed");
    }
  }

  /** Closes a segment that the writer has left, as HDFS repairs no open file. It may take long. */
  void retire(Environment environment) {
    try {
      try {
        environment.await(lastSync, LAST_SYNC_WAIT);
        out.close();
      } catch (IOException | ExecutionException | TimeoutException e) {
        new LeaseRecovery(tree, environment).close(List.of(HdfsTree.pathOf(inode())));
      }
    } catch (IOException e) {
      log.debug("A segment on {} stays open until it is trimmed or fenced", this, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      IOUtils.closeStream(out);
    }
  }

  /** Deletes a spare that was never offered to the log. */
  void discard() {
    discard(tree, out);
  }

  private static void discard(HdfsTree tree, DFSOutputStream out) {
    IOUtils.closeStream(out);
    try {
      tree.delete(HdfsTree.pathOf(out.getFileId()));
    } catch (IOException e) {
      log.debug("A spare segment stays in the staging directory for now", e);
    }
  }

  @Override
  public String toString() {
    return Arrays.stream(nodes).map(DatanodeInfo::getHostName).toList().toString();
  }
}
