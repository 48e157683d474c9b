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
 * Marks the running time in shared storage while no coordinator records it. A cold start goes on
 * from the last record or mark, so these limit how late it makes expiry. No request waits for a
 * mark or needs one, since horizons keep an expired cell from coming back.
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
    ClusterInstant now = host.clock().confirmed();
    long running = now.micros() - now.steps().shiftMicros();
    if (recorded == 0
        || running - recorded < timeouts.clockMarking().toNanos() / 1_000
        || shards.all().stream().noneMatch(shard -> shard.schema().limitsAge())) {
      return;
    }
    long coldStarts = now.steps().coldStarts();
    long rounded = running - running % (timeouts.clockRecording().toNanos() / 1_000);
    var mark = new StoragePath(StorageLayout.timeMark(coldStarts, rounded));
    storage.fenceLog(mark);
    host.clock().marked(coldStarts, rounded);
    StoragePath earlier = last;
    last = mark;
    if (earlier != null) {
      storage.delete(earlier);
    }
  }
}
