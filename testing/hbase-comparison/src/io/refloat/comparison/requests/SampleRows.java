package io.refloat.comparison.requests;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Rows of 196 bytes that can be computed again, so that every answer can be checked. */
public final class SampleRows {
  public static final int VALUE_BYTES = 180;

  private SampleRows() {}

  /**
   * The shard, the row's number scrambled so that inserts land in random order, and the number
   * itself.
   */
  public static byte[] key(int shard, int row) {
    return ByteBuffer.allocate(16)
        .putInt(shard)
        .putLong(row * 0x9E3779B97F4A7C15L)
        .putInt(row)
        .array();
  }

  public static int rowOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt(12);
  }

  public static byte[] value(long seed) {
    var value = new byte[VALUE_BYTES];
    new SplittableRandom(seed).nextBytes(value);
    return value;
  }
}
