package io.refloat.shard;

/**
 * What a shard holds just now.
 *
 * @param memoryTableBytes heap that a flush would free, with runs, edits in flight and replayed
 *     ones
 * @param retryMemoryBytes heap that it would not
 * @param lastCounter of the newest edit, durable or not; 0 if this epoch has none
 * @param flushedThrough as in the last {@link FileChange}
 * @param inheritanceFlushed no inherited edit is waiting for a flush
 */
public record ShardUsage(
    long memoryTableBytes,
    long retryMemoryBytes,
    long lastCounter,
    long flushedThrough,
    boolean inheritanceFlushed,
    int files) {}
