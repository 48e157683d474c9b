package io.refloat.shard.model;

/**
 * The timestamp of a bulk load's cells that have none, in some rows.
 *
 * @param floorMicros the highest that their shard had picked. Wrong clocks can leave it far ahead
 */
public record LoadTimestamp(KeyRange rows, long micros, long floorMicros) {
  /** Whether a row may have been stamped later than this, and must then get one of its own. */
  public boolean dependsOnRow() {
    return floorMicros >= micros;
  }
}
