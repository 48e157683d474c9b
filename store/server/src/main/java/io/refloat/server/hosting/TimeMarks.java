package io.refloat.server.hosting;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the running time in shared storage while no coordinator records it. Cells expire only a
 * little past the last record or mark, since that is where a cold start would go on from.
 *
 * <p>A mark counts only if no cold start has been begun, which may already have read them all. If
 * one has, tables with a limit on age are refused until this server has heard of it.
 *
 * <p>A mark is a name and nothing else. Times are rounded, so that servers share their marks.
 */
public final class TimeMarks {
  private static final Logger log = LoggerFactory.getLogger(TimeMarks.class);

  private final HostedShards shards;
  private final HostingContext host;
  private final SharedStorage storage;
  private final Timeouts timeouts;
  private @Nullable StoragePath last;

  /** The marks after so many cold starts are closed. */
  private long closed = -1;

  private TimeMarks(
      HostedShards shards, HostingContext host, SharedStorage storage, Timeouts timeouts) {
    this.shards = shards;
    this.host = host;
    this.storage = storage;
    this.timeouts = timeouts;
  }

  /** It runs until the incarnation ends. The coordinator's sweep removes the last mark. */
  public static void start(
      HostedShards shards, HostingContext host, SharedStorage storage, Timeouts timeouts) {
    host.lifetime().start("mark-time", new TimeMarks(shards, host, storage, timeouts)::run);
  }

  private void run() throws InterruptedException {
    while (!host.lifetime().isOver()) {
      host.lifetime().environment().sleep(timeouts.heartbeat());
      try {
        markIfDue();
      } catch (StorageException e) {
        log.debug("Cannot mark the time: {}", e.getMessage());
      }
    }
  }

  private void markIfDue() {
    long recorded = host.clock().durableMicros();
    ClusterInstant now = host.clock().now();
    long running = now.micros() - now.steps().shiftMicros();
    if (recorded == 0
        || running - recorded < timeouts.clockMarking().toNanos() / 1_000
        || shards.all().stream().noneMatch(shard -> shard.schema().limitsAge())) {
      return;
    }
    long coldStarts = now.steps().coldStarts();
    if (coldStarts == closed) {
      host.clock().tookOver();
      return;
    }
    long rounded = running - running % (timeouts.clockRecording().toNanos() / 1_000);
    var mark = new StoragePath(StorageLayout.timeMark(coldStarts, rounded));
    storage.fenceLog(mark);
    if (storage.list(StorageLayout.COLD_STARTS, "", Integer.MAX_VALUE).stream()
        .anyMatch(path -> StorageLayout.isOfALaterColdStart(path.name(), coldStarts))) {
      log.info("A cold start has been begun, so this server's copy of the time is out of date");
      closed = coldStarts;
      return;
    }
    host.clock().marked(coldStarts, rounded);
    StoragePath earlier = last;
    last = mark;
    if (earlier != null) {
      storage.delete(earlier);
    }
  }
}
