package io.refloat.hdfs;

import io.refloat.environment.Environment;
import io.refloat.storage.StorageSpace;
import io.refloat.storage.StorageSpace.Level;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.hdfs.DFSClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps asking the NameNode how much room its DataNodes have in all. A DataNode takes a new block
 * only if all of it would fit, so even a small HDFS needs a reserve of gigabytes.
 */
final class HdfsSpace implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(HdfsSpace.class);
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final long LEAST_RESERVE_BYTES = 2L << 30;

  /** Nobody knows here how many servers will flush, so near the reserve each keeps little. */
  private static final long UNFLUSHED_WHEN_TIGHT = 32 << 20;

  private final DFSClient client;
  private final Environment environment;
  private final Thread thread;
  private volatile StorageSpace space = StorageSpace.AMPLE;

  HdfsSpace(DFSClient client, Environment environment) {
    this.client = client;
    this.environment = environment;
    this.thread = environment.start("hdfs-space", this::askUntilInterrupted);
  }

  StorageSpace get() {
    return space;
  }

  /** Both count every copy. A NameNode that has heard from no DataNode yet has no capacity. */
  static StorageSpace of(long remaining, long capacity) {
    long reserve = Math.max(capacity / 256, LEAST_RESERVE_BYTES);
    if (capacity == 0 || remaining >= 2 * reserve) {
      return StorageSpace.AMPLE;
    }
    if (remaining >= reserve) {
      return new StorageSpace(Level.AVAILABLE, UNFLUSHED_WHEN_TIGHT, "");
    }
    return new StorageSpace(
        remaining >= reserve / 2 ? Level.FULL : Level.EXHAUSTED,
        UNFLUSHED_WHEN_TIGHT,
        "HDFS has less than its reserve of %,d MiB free".formatted(reserve >> 20));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void askUntilInterrupted() {
    try {
      while (true) {
        ask();
        environment.sleep(EVERY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void ask() {
    try {
      FsStatus status = client.getDiskStatus();
      StorageSpace now = of(status.getRemaining(), status.getCapacity());
      if (now.level() != space.level()) {
        log.warn("Shared storage is now {}", now.level());
      }
      space = now;
    } catch (IOException e) {
      // The last answer stands. Callers that need the NameNode find out for themselves.
    }
  }
}
