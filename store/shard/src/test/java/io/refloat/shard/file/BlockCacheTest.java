package io.refloat.shard.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.storage.StoragePath;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCacheTest {
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int CAPACITY_BLOCKS = 2_000;
  private static final StoragePath COLD = new StoragePath("cold");
  private static final long CAPACITY_BYTES = (long) CAPACITY_BLOCKS * BLOCK_BYTES;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHoldsNoMoreThanItsCapacity(boolean repeatsFromSeed) {
    var cache = new BlockCache(CAPACITY_BYTES, environment(repeatsFromSeed));

    for (int offset = 0; offset < 3 * CAPACITY_BLOCKS; offset++) {
      cache.get(COLD, new BlockHandle(offset, 1), () -> new byte[BLOCK_BYTES]);
    }

    assertThat(present(cache, 3 * CAPACITY_BLOCKS)).isLessThanOrEqualTo(CAPACITY_BLOCKS);
  }

  @Test
  void inARunThatRepeatsFromItsSeedTheSameReadsMissTheSameBlocks() {
    assertThat(missesOfOneRun()).isEqualTo(missesOfOneRun());
  }

  /** Every block is read often, which is when the usual cache admits some by chance. */
  private static BitSet missesOfOneRun() {
    var cache = new BlockCache(100L * BLOCK_BYTES, environment(true));
    var random = new Random(1);
    var block = new byte[BLOCK_BYTES];
    var misses = new BitSet();
    for (int read = 0; read < 200_000; read++) {
      int offset = random.nextInt(120);
      misses.set(read, cache.getIfPresent(COLD, offset) == null);
      cache.get(COLD, new BlockHandle(offset, 1), () -> block);
    }
    return misses;
  }

  private static Environment environment(boolean repeatsFromSeed) {
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) ->
                method.getName().equals("repeatsFromSeed")
                    ? repeatsFromSeed
                    : method.invoke(Environment.system(), arguments));
  }

  private static long present(BlockCache cache, int blocks) {
    return IntStream.range(0, blocks).filter(at -> cache.getIfPresent(COLD, at) != null).count();
  }
}
