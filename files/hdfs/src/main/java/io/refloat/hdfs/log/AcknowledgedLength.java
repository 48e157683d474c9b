package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.HdfsTree;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the NameNode record how much of a log's last segment is acknowledged, so that copies which
 * all went back in time do not pass for a shorter log. No append waits for this.
 *
 * <p>The record is an attribute of the file. HDFS's own record of an open block's length will not
 * do: an update of that which arrives late can shorten a block that is being closed.
 */
public final class AcknowledgedLength {
  public static final String ATTRIBUTE = "user.acknowledged";

  private static final Logger log = LoggerFactory.getLogger(AcknowledgedLength.class);
  private static final Duration EVERY = Duration.ofMillis(500);

  private final HdfsTree tree;
  private final Environment environment;
  private final AtomicReference<@Nullable Length> unrecorded = new AtomicReference<>();
  private volatile boolean closed;

  private record Length(long inode, long bytes) {}

  /** Records for one log, until it is closed. */
  AcknowledgedLength(HdfsTree tree, Environment environment, Executor threads) {
    this.tree = tree;
    this.environment = environment;
    threads.execute(this::recordUntilClosed);
  }

  /** What is on record for the segment, or 0. */
  static long of(HdfsTree tree, SegmentFile segment) throws IOException {
    byte[] value = tree.client().getXAttrs(segment.path()).get(ATTRIBUTE);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Every DataNode has synced so many bytes of that file. Never blocks. */
  void advance(long inode, long bytes) {
    unrecorded.set(new Length(inode, bytes));
  }

  void close() {
    closed = true;
  }

  private void recordUntilClosed() {
    try {
      for (environment.sleep(EVERY); !closed; environment.sleep(EVERY)) {
        Length latest = unrecorded.get();
        if (latest != null && tryToRecord(latest)) {
          unrecorded.compareAndSet(latest, null);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** False if it is worth trying again. */
  private boolean tryToRecord(Length length) {
    try {
      tree.client()
          .setXAttr(
              HdfsTree.pathOf(length.inode),
              ATTRIBUTE,
              ByteBuffer.allocate(Long.BYTES).putLong(length.bytes).array(),
              EnumSet.allOf(XAttrSetFlag.class));
      return true;
    } catch (IOException e) {
      log.debug("Cannot record how much of a segment is acknowledged yet", e);
      return HdfsCall.isAbsence(e);
    }
  }
}
