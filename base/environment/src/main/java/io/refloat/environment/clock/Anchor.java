package io.refloat.environment.clock;

/**
 * Says that the running time is one process's monotonic clock plus an offset. Unlike a time, it is
 * as true when it arrives late.
 *
 * @param checkedAt that process's monotonic clock when this was last found true
 */
public record Anchor(
    long process, String node, String machine, boolean isStorage, Bounds offset, long checkedAt) {
  Anchor with(Bounds next) {
    return new Anchor(process, node, machine, isStorage, next, checkedAt);
  }
}
