package io.refloat.server.life;

import java.util.concurrent.atomic.LongAdder;

/** What a server process has done since it started, over all its incarnations. */
public record Counters(
    LongAdder flushes,
    LongAdder compactions,
    LongAdder logBytesSplit,
    LongAdder editsReplayed,
    LongAdder changesApplied,
    LongAdder requestsRefused) {
  public Counters() {
    this(
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder());
  }
}
