package io.refloat.procedure.log;

import io.refloat.environment.Metrics;
import io.refloat.storage.StorageException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells of each failure that replay goes round, by the other log or by a snapshot. One that no
 * fault of storage explains is a bug, and is logged as an error.
 */
final class ReplayFailures {
  private static final Logger log = LoggerFactory.getLogger(ReplayFailures.class);

  private final Metrics.Counter bugs;
  private final Metrics.Counter skips;

  ReplayFailures(Metrics metrics) {
    this.bugs =
        metrics.counter(
            "refloat_procedure_replay_bugs_total",
            "Failures in replaying the coordinator's log or snapshots that no fault of storage explains.");
    this.skips =
        metrics.counter(
            "refloat_procedure_replay_skips_total",
            "Times that a reader of the coordinator's log could not go on, and took a later snapshot.");
  }

  /** {@code what} follows "in", as "reading the log" would. */
  void noteIfBug(String what, Throwable failure) {
    if (!(failure instanceof StorageException
        || failure instanceof LogGapException
        || failure instanceof IOException)) {
      bugs.increment();
      log.error("A bug in {}", what, failure);
    }
  }

  void noteSkip(long fromIndex, long toIndex, RuntimeException cause) {
    skips.increment();
    log.warn(
        "Skipping from index {} to the snapshot at {}: {}", fromIndex, toIndex, cause.toString());
  }
}
