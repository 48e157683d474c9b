package io.refloat.shard.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.StoragePath;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int CAPACITY_BLOCKS = 2_000;
  private static final StoragePath COLD = new StoragePath("cold");

  private final BlockCache cache = new BlockCache((long) CAPACITY_BLOCKS * BLOCK_BYTES);

  @Test
  void itHoldsNoMoreThanItsCapacity() {
    fetch(COLD, 3 * CAPACITY_BLOCKS);

    assertThat(present(COLD, 3 * CAPACITY_BLOCKS)).isLessThanOrEqualTo(CAPACITY_BLOCKS);
  }

  private void fetch(StoragePath file, int blocks) {
    for (int offset = 0; offset < blocks; offset++) {
      cache.get(file, offset, () -> new byte[BLOCK_BYTES]);
    }
  }

  private long present(StoragePath file, int blocks) {
    return IntStream.range(0, blocks).filter(at -> cache.getIfPresent(file, at) != null).count();
  }
}
