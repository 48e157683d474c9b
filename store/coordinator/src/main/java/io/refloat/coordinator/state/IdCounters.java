package io.refloat.coordinator.state;

/** The highest of each kind of id that has been given out. */
public record IdCounters(long table, long shard, long epoch, long incarnation) {}
