package io.refloat.server.lifecycle;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * What a server process has done since it started, over all its incarnations.
 *
 * @param recoveryBytes the work that it has done to open shards, in bytes of log or their like
 * @param tailsReadMicros when, by the wall clock, it last had gathered its edits from a dead log
 * @param toldToOpenMicros when it was last told to open a shard
 * @param openedMicros when it last had opened one
 */
public record ServerCounters(
    LongAdder flushes,
    LongAdder compactions,
    LongAdder logBytesSplit,
    LongAdder editsReplayed,
    LongAdder runsInherited,
    LongAdder stretchesFetched,
    LongAdder recoveryBytes,
    LongAdder changesApplied,
    LongAdder requestsRefused,
    AtomicLong tailsReadMicros,
    AtomicLong toldToOpenMicros,
    AtomicLong openedMicros) {
  public ServerCounters() {
    this(
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new AtomicLong(),
        new AtomicLong(),
        new AtomicLong());
  }
}
