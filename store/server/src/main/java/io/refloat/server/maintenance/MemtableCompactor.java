package io.refloat.server.maintenance;

import io.refloat.environment.Environment;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.wal.WriteAheadLog;
import io.refloat.shard.Shard;
import java.time.Duration;
import java.util.concurrent.CancellationException;

/**
 * Keeps live tables small and runs few, whether or not the log is split ahead. Nothing waits for
 * it: when it falls behind, tables are larger and each merge takes more runs.
 */
final class MemtableCompactor {
  private static final Duration TICK = Duration.ofMillis(100);

  /**
   * A look at hundreds of shards is dear, so it is taken on a tick only while the log grows fast.
   */
  private static final int MOST_TICKS_BETWEEN_LOOKS = 5;

  private static final int LOOKS_FOR_A_FULL_TABLE = 32;

  /**
   * A run takes less heap than a live table. But every seal brings a merge nearer, and what is
   * merged is split ahead again, so few shards should reach this between two rounds.
   */
  private static final long LARGEST_LIVE_TABLE_BYTES = 8 << 20;

  private static final long SMALLEST_SEAL_BYTES = 512 << 10;

  private final long liveTableBytes;
  private final HostedShards shards;
  private final WriteAheadLog log;
  private final Environment environment;

  MemtableCompactor(
      FlushThresholds thresholds, HostedShards shards, WriteAheadLog log, Environment environment) {
    this.log = log;
    this.liveTableBytes =
        Math.clamp(thresholds.memoryBytes() / 8, SMALLEST_SEAL_BYTES, LARGEST_LIVE_TABLE_BYTES);
    this.shards = shards;
    this.environment = environment;
  }

  void keepUntilInterrupted() throws InterruptedException {
    while (true) {
      long dueOffset = log.end().offset() + liveTableBytes / LOOKS_FOR_A_FULL_TABLE;
      for (HostedShard hosted : shards.all()) {
        Shard shard = hosted.serving();
        if (shard != null && !hosted.isLeaving()) {
          keep(hosted, shard);
        }
      }
      int ticks = 0;
      do {
        environment.sleep(environment.stretched(TICK, 3));
      } while (++ticks < MOST_TICKS_BETWEEN_LOOKS && log.end().offset() < dueOffset);
    }
  }

  private void keep(HostedShard hosted, Shard shard) throws InterruptedException {
    try {
      if (shard.liveTableBytes() >= liveTableBytes) {
        shard.beginSeal().finish();
      }
      while (shard.needsMergeOfRuns()) {
        shard.mergeRuns(hosted::isLeaving);
      }
    } catch (CancellationException ignored) {
      // The shard is leaving, and its runs go with it.
    }
  }
}
