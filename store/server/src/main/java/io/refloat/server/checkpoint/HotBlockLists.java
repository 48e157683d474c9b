package io.refloat.server.checkpoint;

import io.refloat.shard.Shard;
import io.refloat.shard.file.BlockCache;
import io.refloat.shard.file.HotBlocks;
import io.refloat.shard.model.Epoch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Each shard's list of {@link HotBlocks}, for the rounds to store. What is hot changes slowly, and
 * the lists are larger than the rest of a manifest, so they are renewed far less often.
 */
final class HotBlockLists {
  /** About 80 KB of lists, for 256 MB of blocks. */
  private static final int MOST_BLOCKS = 16 << 10;

  private final BlockCache cache;
  private SequencedMap<Epoch, byte[]> lists = new LinkedHashMap<>();
  private long age;

  HotBlockLists(BlockCache cache) {
    this.cache = cache;
  }

  void intervalPassed() {
    age++;
  }

  /** Of the shards of {@code cut}, renewed if they are old and something has been read. */
  SequencedMap<Epoch, byte[]> at(CheckpointBarrier cut) {
    HotBlocks hot = null;
    if (age >= CheckpointPolicy.MOST_INTERVALS && cache.takeWasRead()) {
      hot = cache.hottest(MOST_BLOCKS);
      age = 0;
    }
    var current = new LinkedHashMap<Epoch, byte[]>();
    for (CheckpointBarrier.Part part : cut.parts()) {
      Epoch epoch = part.hosted().epoch();
      Shard shard = part.hosted().loaded();
      byte[] list = hot == null || shard == null ? lists.get(epoch) : shard.listOf(hot);
      if (list != null && list.length > 0) {
        current.put(epoch, list);
      }
    }
    lists = current;
    return current;
  }
}
