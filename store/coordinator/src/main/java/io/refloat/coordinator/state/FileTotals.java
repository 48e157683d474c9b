package io.refloat.coordinator.state;

import java.util.Arrays;

/**
 * The sorted files of one table in figures, kept up as they change so that asking costs nothing.
 */
public final class FileTotals {
  private long bytes;
  private long references;

  /** How many shards have as many files as the index. */
  private int[] shardsByFiles = new int[0];

  /** A file that several shards share counts once. */
  public long bytes() {
    return bytes;
  }

  /** A file that several shards share counts for each. */
  public long references() {
    return references;
  }

  public int mostOfOneShard() {
    int most = Math.max(shardsByFiles.length - 1, 0);
    while (most > 0 && shardsByFiles[most] == 0) {
      most--;
    }
    return most;
  }

  void addBytes(long change) {
    bytes += change;
  }

  /** A shard has come, for a change of 1, or gone, for -1. */
  void count(ShardState shard, int change) {
    int files = shard.contents().files().size();
    if (files >= shardsByFiles.length) {
      shardsByFiles = Arrays.copyOf(shardsByFiles, files + 1);
    }
    shardsByFiles[files] += change;
    references += (long) files * change;
  }
}
