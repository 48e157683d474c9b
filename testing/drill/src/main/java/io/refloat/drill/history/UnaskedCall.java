package io.refloat.drill.history;

/**
 * An operation that the cluster submitted by itself. A drill may learn of dozens at once, after an
 * outage, and could never try them in every order. So it takes the coordinator's word for which had
 * ended before another began. That only rules orders out, and so can hide nothing.
 *
 * @param submittedMicros by the coordinator's wall clock, as is {@code endedMicros}
 */
public record UnaskedCall(TableCall call, long submittedMicros, long endedMicros) {}
