package io.refloat.coordinator.state;

/**
 * The crashes of servers that a shard may have caused.
 *
 * @param inARow those since it last served long enough to be cleared
 * @param whileOpening those of servers that were opening it, since it last served at all
 * @param singledOut whether it had been on more of the last few crashed servers than any other
 *     shard
 */
public record CrashCount(int inARow, int whileOpening, boolean singledOut) {
  public static final CrashCount NONE = new CrashCount(0, 0, false);

  /** Whether it seems to kill the servers that open it, before it serves anything. */
  public boolean blocksOpening() {
    return whileOpening >= ShardState.DEATHS_FOR_QUARANTINE;
  }

  /** Its server has crashed. With {@code foremost}, its other shards had all seen fewer crashes. */
  CrashCount plusOne(boolean opening, boolean foremost) {
    return new CrashCount(
        inARow + 1,
        whileOpening + (opening ? 1 : 0),
        foremost && inARow + 1 >= ShardState.DEATHS_FOR_QUARANTINE);
  }

  /** One that was suspected of killing whoever opens it has disproved that. */
  CrashCount opened() {
    return inARow == 0 ? NONE : new CrashCount(inARow, 0, singledOut && !blocksOpening());
  }
}
