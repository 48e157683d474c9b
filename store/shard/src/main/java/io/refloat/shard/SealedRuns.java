package io.refloat.shard;

import io.refloat.shard.run.SortedRun;
import java.util.List;

/**
 * Where this epoch's edits were at one moment. Every edit from before the seal began is accounted
 * for, and none that is not durable.
 *
 * @param flushedThrough of a {@link FileChange} that the host has been given, or 0
 * @param runs the edits after that, in order and with no gap
 */
public record SealedRuns(long flushedThrough, List<SortedRun> runs) {}
