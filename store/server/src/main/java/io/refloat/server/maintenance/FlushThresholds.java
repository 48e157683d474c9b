package io.refloat.server.maintenance;

import io.refloat.shard.model.Epoch;
import io.refloat.storage.StorageSpace;
import java.time.Duration;

/**
 * When a server flushes. Each size also sets a limit somewhat above it, at which writes are refused
 * until flushing has caught up. Higher thresholds mean fewer and larger files, and more to replay
 * when the server is lost. Each shard adds up to a quarter to {@code logBytes} and {@code age}.
 *
 * @param memoryBytes of all memory tables together; the limit is a third more
 * @param logBytes from the oldest edit that is in no recorded or noted file; the limit is twice
 *     that
 * @param shardBytes of one shard's edits that are in no such file; the limit is four times that
 * @param age of a shard's oldest unflushed edit
 * @param logIsFixed whether {@code logBytes} holds even where storage, being nearly full, asks for
 *     less
 */
public record FlushThresholds(
    long memoryBytes, long logBytes, long shardBytes, Duration age, boolean logIsFixed) {
  private static final double MOST_STRETCH = 0.25;
  private static final long MAX_BYTES = 1L << 50;

  public FlushThresholds {
    for (long bytes : new long[] {memoryBytes, logBytes, shardBytes}) {
      if (bytes <= 0 || bytes > MAX_BYTES) {
        throw new IllegalArgumentException("a flush threshold is out of range: " + bytes);
      }
    }
    if (!age.isPositive()) {
      throw new IllegalArgumentException("the age at which to flush must be above zero");
    }
  }

  /** With a log that is kept shorter when storage is nearly full. */
  public FlushThresholds(long memoryBytes, long logBytes, long shardBytes, Duration age) {
    this(memoryBytes, logBytes, shardBytes, age, false);
  }

  /** What suits a process with this much heap. */
  public static FlushThresholds forHeap(long heapBytes) {
    return new FlushThresholds(
        heapBytes * 3 / 10,
        Math.min(heapBytes, 2L << 30),
        Math.min(heapBytes / 16, 64L << 20),
        Duration.ofMinutes(30));
  }

  public long memoryLimit() {
    return memoryBytes + memoryBytes / 3;
  }

  long logBytesOf(Epoch epoch, StorageSpace space) {
    long own = stretched(logBytes, epoch);
    return logIsFixed ? own : Math.min(own, space.unflushedBytes());
  }

  long ageNanosOf(Epoch epoch) {
    return stretched(age.toNanos(), epoch);
  }

  /** Shards that began together then flush at different intervals, and so drift apart for good. */
  private static long stretched(long threshold, Epoch epoch) {
    return threshold + (long) (threshold * ShardJitter.of(epoch.value()) * MOST_STRETCH);
  }

  /** After every shard that held the log so far back has flushed, and before writes are refused. */
  long logBytesToNote() {
    return logBytes + logBytes / 2;
  }

  long logLimit() {
    return 2 * logBytes;
  }

  long shardLimit() {
    return 4 * shardBytes;
  }
}
