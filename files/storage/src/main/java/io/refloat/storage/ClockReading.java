package io.refloat.storage;

/**
 * What the wall clock of some node showed.
 *
 * @param nanos about when, by the monotonic clock of the process that has this reading
 */
public record ClockReading(String node, String host, String rack, long wallMicros, long nanos) {}
