package io.refloat.shard.model;

/**
 * All that must be recorded of a run besides its place. Within an epoch, equal outlines mean the
 * same run.
 *
 * @param after it holds the edits above this counter, and up to {@code through}
 * @param tailBytes how much of its end an opening reads
 */
public record RunOutline(long after, long through, long bytes, int tailBytes) {}
