package io.refloat.procedure.log;

/**
 * How much of the history is known to count for good.
 *
 * @param entries the number of entries, in all logs
 * @param generation one in whose every log the last of them is
 */
public record CommitMark(long entries, long generation) {}
