package io.refloat.shard;

/**
 * Sizes that are the same for every shard of a server.
 *
 * @param blockBytes of a sorted file's blocks, before compression
 * @param retryMemoryBytes past this, a shard forgets its oldest outcomes
 * @param pageWork how many stored cells, live or dead, a page of a scan may look at
 * @param uncompactedFiles a shard with no more files than this is not compacted for their number
 */
public record ShardSettings(
    int blockBytes, long retryMemoryBytes, int pageWork, int uncompactedFiles) {
  public static final ShardSettings DEFAULT = new ShardSettings(16 << 10, 32 << 20, 200_000);

  public ShardSettings(int blockBytes, long retryMemoryBytes, int pageWork) {
    this(blockBytes, retryMemoryBytes, pageWork, 0);
  }
}
