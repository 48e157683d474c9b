package io.refloat.server.checkpoint;

import io.refloat.environment.Environment;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.wal.WalPosition;
import io.refloat.server.wal.WriteAheadLog;
import io.refloat.shard.PendingSeal;
import io.refloat.shard.SealedRuns;
import io.refloat.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/**
 * A server's shards, sealed. Every edit before {@code tail} is in one of their runs or in a flush
 * that has been written, though perhaps not yet recorded.
 */
record CheckpointBarrier(WalPosition tail, List<Part> parts) {
  private static final Duration LOOK_FOR_RECORDS_EVERY = Duration.ofMillis(20);

  record Part(HostedShard hosted, SealedRuns sealed) {}

  /** The edits that a shard no longer has in runs. */
  record Flush(HostedShard hosted, long through) {
    /**
     * Waits until the coordinator knows of their files.
     *
     * @throws CancellationException if it may never
     */
    void awaitRecorded(Environment environment) throws InterruptedException {
      while (!hosted.ledger().hasRecorded(through)) {
        if (hosted.loaded() == null) {
          requireCleanClose(hosted);
        }
        environment.sleep(LOOK_FOR_RECORDS_EVERY);
      }
    }
  }

  /**
   * Blocks, but holds up no write for long.
   *
   * @throws CancellationException if a shard has been dropped with edits that only the log has
   */
  static CheckpointBarrier of(Supplier<? extends Collection<HostedShard>> shards, WriteAheadLog log)
      throws InterruptedException {
    // The end is read first: a shard that the loop finds not yet serving writes only after that.
    WalPosition tail = log.end();
    var begun = new ArrayList<Begun>();
    for (HostedShard hosted : shards.get()) {
      if (hosted.hasServed()) {
        Shard shard = hosted.loaded();
        if (shard == null) {
          requireCleanClose(hosted);
        } else {
          begun.add(new Begun(hosted, shard.beginSeal()));
        }
      }
    }
    var parts = new ArrayList<Part>();
    for (Begun next : begun) {
      try {
        parts.add(new Part(next.hosted(), next.seal().finish()));
      } catch (CancellationException _) {
        requireCleanClose(next.hosted());
      }
    }
    return new CheckpointBarrier(tail, parts);
  }

  /** The flushes that the runs count on. They hold no run, and so may be kept for long. */
  List<Flush> flushes() {
    return parts.stream()
        .map(part -> new Flush(part.hosted(), part.sealed().flushedThrough()))
        .toList();
  }

  private static void requireCleanClose(HostedShard gone) {
    if (gone.ledger().unrecorded() != null) {
      throw new CancellationException(gone.id() + " has been dropped");
    }
  }

  private record Begun(HostedShard hosted, PendingSeal seal) {}
}
