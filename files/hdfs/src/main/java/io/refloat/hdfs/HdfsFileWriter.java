package io.refloat.hdfs;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.InodeLocator;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a file in the staging directory, and commits it by a rename. */
final class HdfsFileWriter implements FileWriter {
  private static final Logger log = LoggerFactory.getLogger(HdfsFileWriter.class);

  /** A DataNode sets a whole block aside for every open file, and most of ours are small. */
  private static final long BLOCK_BYTES = 32 << 20;

  private static final Duration REPORTED_WITHIN = Duration.ofSeconds(5);
  private static final Backoff BETWEEN_LOOKS =
      new Backoff(Duration.ofMillis(2), Duration.ofMillis(500));

  private final StoreRoot root;
  private final StoragePath name;
  private final HdfsSpace space;
  private final Environment environment;
  private final String staged;
  private final DFSOutputStream out;
  private long written;
  private long reserveBytes = StorageSpace.SMALL_FILE_BYTES;
  private boolean over;

  HdfsFileWriter(
      StoreRoot root, StoragePath name, Side side, HdfsSpace space, Environment environment)
      throws IOException {
    this.environment = environment;
    this.space = space;
    this.root = root;
    this.name = name;
    this.staged = root.stagingPath();
    this.out = root.tree().create(staged, BLOCK_BYTES, side);
  }

  @Override
  public void useReserveFor(long bytes) {
    reserveBytes = Math.max(bytes, StorageSpace.SMALL_FILE_BYTES);
  }

  @Override
  public void write(ByteBuffer bytes) {
    written += bytes.remaining();
    StorageSpace now = space.get();
    if (now.level() == StorageSpace.Level.EXHAUSTED && written > reserveBytes) {
      throw new StorageException(Reason.FULL, "no room for " + name + ": " + now.detail());
    }
    var copy = new byte[bytes.remaining()];
    bytes.get(copy);
    try {
      out.write(copy);
    } catch (IOException e) {
      throw HdfsCall.failure(name, e);
    }
  }

  @Override
  public Locator commit() {
    return HdfsCall.about(
        name,
        () -> {
          out.hflush();
          List<DatanodeInfo> last = HdfsTree.pipelineOf(out);
          if (!last.isEmpty()) {
            root.redundancy().require(last);
          }
          out.close();
          awaitEnoughCopies();
          boolean published = root.publish(staged, name);
          over = true;
          if (!published) {
            throw new StorageException(Reason.ALREADY_EXISTS, name + " exists already");
          }
          return new InodeLocator(out.getFileId()).issueFor(name);
        });
  }

  /** Each block had its own pipeline, and a close waits for the report of only one copy of each. */
  private void awaitEnoughCopies() throws IOException, InterruptedException {
    long start = environment.nanos();
    for (int looks = 1; ; looks++) {
      LocatedBlocks blocks = root.tree().client().getLocatedBlocks(staged, 0, written);
      try {
        for (LocatedBlock block : blocks.getLocatedBlocks()) {
          root.redundancy().require(List.of(block.getLocations()));
        }
        return;
      } catch (IOException e) {
        if (environment.since(start).compareTo(REPORTED_WITHIN) > 0) {
          throw e;
        }
      }
      environment.sleep(BETWEEN_LOOKS.after(looks));
    }
  }

  @Override
  public void close() {
    if (over) {
      return;
    }
    over = true;
    IOUtils.closeStream(out);
    try {
      root.tree().delete(staged);
    } catch (IOException e) {
      log.warn("The discarded {} stays in {} for now: {}", name, staged, e.toString());
    }
  }
}
