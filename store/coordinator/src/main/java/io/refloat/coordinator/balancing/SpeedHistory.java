package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.IncarnationId;

/** What {@link SlowServers} has found of one server. It goes by name, and outlasts incarnations. */
final class SpeedHistory {
  enum Standing {
    WELL,
    /** It has joined again. It may be an heir, but nothing is moved to it for balance. */
    UNTESTED,
    /** Nor is it an heir, since it was evicted as a saturated one would be, or shunned before. */
    DISTRUSTED,
    SLOW,
    /** It is quick again and may be an heir, but nothing is moved to it for balance. */
    MENDING
  }

  IncarnationId incarnation;
  Standing standing = Standing.WELL;

  /** Of a slow one: whether the verdict is sure enough to be worth the moves. */
  boolean isToBeEmptied;

  int timesSlow;
  int spells;
  int slowInARow;
  int falseAlarms;
  int evictions;
  long examinedNanos;
  long evictedNanos;
  long nextNanos;
  long mendedNanos;

  SpeedHistory(IncarnationId incarnation, long nowNanos) {
    this.incarnation = incarnation;
    examinedNanos = nowNanos;
    evictedNanos = nowNanos;
    nextNanos = nowNanos;
  }
}
