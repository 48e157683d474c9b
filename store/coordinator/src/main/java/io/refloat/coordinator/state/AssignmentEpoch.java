package io.refloat.coordinator.state;

/** One opening of one shard on one server. All come from one counter, so a later one is higher. */
public record AssignmentEpoch(long value) {
  /** Of a shard that has never been opened. */
  public static final AssignmentEpoch NONE = new AssignmentEpoch(0);
}
