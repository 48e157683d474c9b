package io.refloat.procedure.runner;

import java.util.concurrent.atomic.AtomicLong;

/** Counts that outlast each standby and tenure, most of them for {@link RunnerStatus}. */
final class RunnerCounters {
  final AtomicLong recordsRead = new AtomicLong();
  final AtomicLong recordsWritten = new AtomicLong();
  final AtomicLong appends = new AtomicLong();
  final AtomicLong snapshotsWritten = new AtomicLong();

  /** How many tenures in a row have ended because the leader could not begin. */
  final AtomicLong falseStarts = new AtomicLong();
}
