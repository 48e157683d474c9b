package io.refloat.procedure.runner;

import java.util.concurrent.atomic.AtomicLong;

/** The counts in {@link RunnerStatus}, which outlast each standby and tenure. */
final class Counters {
  final AtomicLong recordsRead = new AtomicLong();
  final AtomicLong recordsWritten = new AtomicLong();
  final AtomicLong appends = new AtomicLong();
  final AtomicLong snapshotsWritten = new AtomicLong();
}
