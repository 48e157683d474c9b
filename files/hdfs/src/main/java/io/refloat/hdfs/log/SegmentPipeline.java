package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.Redundancy;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.Side;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream.SyncFlag;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A segment that is open for writing, on the DataNodes that it began on. One sync at a time. */
final class SegmentPipeline {
  private static final Logger log = LoggerFactory.getLogger(SegmentPipeline.class);

  /** Small, since a fence copies the last segment. */
  private static final long FULL_BYTES = 8 << 20;

  /** Never filled, so that a segment has one block and one pipeline. It holds any batch. */
  private static final long BLOCK_BYTES = 48 << 20;

  /** A sync that is merely slow ends in this time, and closing is cheaper than a recovery. */
  private static final Duration LAST_SYNC_WAIT = Duration.ofSeconds(1);

  private final StoreRoot root;
  private final String stagingPath;
  private final DFSOutputStream out;
  private final List<DatanodeInfo> nodes;
  private final long stamp;
  private long bytes;
  private CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);

  private SegmentPipeline(StoreRoot root, String stagingPath, DFSOutputStream out)
      throws IOException {
    this.root = root;
    this.stagingPath = stagingPath;
    this.out = out;
    byte[] mark = LogBatch.MARK.encode();
    out.write(mark);
    // HDFS drops a block that the NameNode believes empty and knows no DataNodes for.
    out.hsync(EnumSet.of(SyncFlag.UPDATE_LENGTH));
    bytes = mark.length;
    nodes = HdfsTree.pipelineOf(out);
    root.redundancy().require(nodes);
    stamp = askForStamp();
    new DataNodeIncarnations(root.tree()).record(stagingPath, nodes);
  }

  /** A spare in the staging directory, which all its DataNodes have just synced. */
  static SegmentPipeline open(StoreRoot root, Side side) throws IOException {
    String path = root.stagingPath();
    DFSOutputStream out = root.tree().createSegment(path, BLOCK_BYTES, side);
    Environment.Alarm ifSlow = root.tree().disks().watch(out, root);
    try {
      return new SegmentPipeline(root, path, out);
    } catch (IOException e) {
      IOUtils.closeStream(out);
      abandonBlock(root.tree(), out);
      discard(root.tree(), out);
      throw e;
    } finally {
      ifSlow.cancel();
    }
  }

  String stagingPath() {
    return stagingPath;
  }

  SegmentFile asSegment(long number, long first) {
    List<String> tags = nodes.stream().map(SegmentFile::tagOf).toList();
    return new SegmentFile(number, first, stamp, tags, false, out.getFileId(), 0);
  }

  /** The generation stamp of its block, which is above that of every earlier block. */
  long stamp() {
    return stamp;
  }

  private long askForStamp() throws IOException {
    LocatedBlock block =
        root.tree().client().getLocatedBlocks(stagingPath, 0).getLastLocatedBlock();
    if (block == null) {
      throw new IOException(stagingPath + " has lost its block");
    }
    return block.getBlock().getGenerationStamp();
  }

  /** Whether a batch that it synced now could be acknowledged. Not to be asked during a sync. */
  boolean isUsable() {
    return !hasChanged() && root.redundancy().isEnough(nodes);
  }

  boolean couldBeBetter() {
    return hasHungDisk() || root.redundancy().couldBeBetter(nodes);
  }

  boolean hasHungDisk() {
    return root.tree().disks().anyHangs(nodes);
  }

  void suspectDisks() {
    root.tree().disks().suspect(nodes, root);
  }

  boolean isBetterThan(SegmentPipeline other) {
    return hasHungDisk() == other.hasHungDisk()
        ? Redundancy.isBetter(nodes, other.nodes)
        : other.hasHungDisk();
  }

  /** To be called when a sync has succeeded, and before the next. */
  void reportTo(AcknowledgedLength acknowledged) {
    acknowledged.advance(out.getFileId(), bytes);
  }

  boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  boolean canTake(byte[] batch) {
    return bytes + batch.length < BLOCK_BYTES && isUsable();
  }

  /** Succeeds once every DataNode has the batch on its disk. */
  CompletableFuture<Void> sync(byte[] batch, Executor threads) {
    bytes += batch.length;
    var done = new CompletableFuture<Void>();
    threads.execute(
        () -> {
          try {
            writeAndSync(batch, 0, batch.length);
            done.complete(null);
          } catch (IOException | RuntimeException e) {
            done.completeExceptionally(e);
          }
        });
    lastSync = done;
    return done;
  }

  /** Makes a spare a closed file with the given {@code batches}, the first of which is a mark. */
  void fillAndClose(ByteBuffer batches) throws IOException {
    int mark = Math.toIntExact(bytes);
    writeAndSync(batches.array(), batches.arrayOffset() + mark, batches.limit() - mark);
    out.close();
  }

  private void writeAndSync(byte[] batches, int offset, int length) throws IOException {
    out.write(batches, offset, length);
    out.hsync();
    // Hadoop's sync returns as if all were well when the stream is closed under it.
    if (hasChanged()) {
      throw new IOException("the pipeline " + this + " has changed");
    }
  }

  private boolean hasChanged() {
    return !HdfsTree.pipelineOf(out).equals(nodes);
  }

  /** Closes it if all its DataNodes still obey, and says whether it did. It may take long. */
  boolean tryToClose(Environment environment) throws InterruptedException {
    try {
      environment.await(lastSync, LAST_SYNC_WAIT);
      if (hasChanged()) {
        return false;
      }
      out.close();
      return true;
    } catch (IOException | ExecutionException | TimeoutException e) {
      log.debug("A segment on {} cannot be closed", this, e);
      return false;
    }
  }

  /** Lets go of its threads and sockets. It may take long. */
  void release() {
    IOUtils.closeStream(out);
  }

  /** Deletes a spare that was never offered to the log. */
  void discard() {
    discard(root.tree(), out);
  }

  /** If its file were only deleted, the NameNode would keep room for it for up to 20 minutes. */
  private static void abandonBlock(HdfsTree tree, DFSOutputStream out) {
    String path = HdfsTree.pathOf(out.getFileId());
    try {
      LocatedBlocks blocks = tree.client().getLocatedBlocks(path, 0);
      LocatedBlock block = blocks.getLastLocatedBlock();
      if (block != null && blocks.isUnderConstruction()) {
        String holder = tree.segmentClient().getClientName();
        tree.client().getNamenode().abandonBlock(block.getBlock(), out.getFileId(), path, holder);
      }
    } catch (IOException e) {
      log.debug("The NameNode keeps room for a spare segment that failed", e);
    }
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
    return nodes.stream().map(DatanodeInfo::getHostName).toList().toString();
  }
}
