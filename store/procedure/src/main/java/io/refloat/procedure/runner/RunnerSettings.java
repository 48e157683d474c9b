package io.refloat.procedure.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.environment.Timeouts;
import io.refloat.procedure.log.ProcedureLogEntry;
import io.refloat.procedure.log.ProcedureLogPaths;
import io.refloat.procedure.state.Retention;
import io.refloat.storage.StoragePath;
import java.time.Duration;

/**
 * How a {@link Runner} works. Start from {@link #named}.
 *
 * @param name tells this process from the others, as an address does. A process that finds its own
 *     name on the log when it starts knows that the writer is dead, and takes over at once
 * @param layout where on shared storage the log is
 * @param snapshotEvery the records between snapshots, or for each 64 MiB of a larger one, where a
 *     heartbeat or 512 bytes count as one more; or 0 to write none
 */
public record RunnerSettings(
    String name,
    ProcedureLogPaths layout,
    Timeouts timeouts,
    long snapshotEvery,
    Retention retention) {
  public static final long USUAL_SNAPSHOT_EVERY = 100_000;

  private static final int HEARTBEATS_MISSED = 10;

  public RunnerSettings {
    if (name.isEmpty() || name.getBytes(UTF_8).length > ProcedureLogEntry.MAX_WRITER_BYTES) {
      throw new IllegalArgumentException(
          "a name has 1 to " + ProcedureLogEntry.MAX_WRITER_BYTES + " bytes");
    }
    if (snapshotEvery < 0) {
      throw new IllegalArgumentException("snapshotEvery cannot be negative");
    }
  }

  /** The defaults. */
  public static RunnerSettings named(String name) {
    var layout = ProcedureLogPaths.DEFAULT;
    var retention = Retention.within(Runtime.getRuntime().maxMemory());
    return new RunnerSettings(name, layout, Timeouts.DEFAULT, USUAL_SNAPSHOT_EVERY, retention);
  }

  public RunnerSettings withDirectory(StoragePath directory) {
    return new RunnerSettings(
        name, new ProcedureLogPaths(directory), timeouts, snapshotEvery, retention);
  }

  public RunnerSettings withTimeouts(Timeouts limits) {
    return new RunnerSettings(name, layout, limits, snapshotEvery, retention);
  }

  public RunnerSettings withSnapshotEvery(long records) {
    return new RunnerSettings(name, layout, timeouts, records, retention);
  }

  public RunnerSettings withRetention(Retention kept) {
    return new RunnerSettings(name, layout, timeouts, snapshotEvery, kept);
  }

  Duration heartbeat() {
    return timeouts.takeover().dividedBy(HEARTBEATS_MISSED);
  }
}
