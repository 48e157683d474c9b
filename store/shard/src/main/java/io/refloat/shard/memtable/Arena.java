package io.refloat.shard.memtable;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Bytes that are only added to, in chunks that grow with the whole, so that a quiet table stays
 * small. One thread writes; others may read what it has published to them.
 */
final class Arena implements ArenaChunks {
  private static final int SMALLEST_CHUNK = 512;

  /** Below the size at which G1 gives an array whole regions of its own. */
  private static final int LARGEST_CHUNK = 256 << 10;

  private static final int REGION_BYTES = 4 << 20;

  private volatile byte[][] chunks = new byte[0][];
  private int count;
  private int used;
  private int[] usedBefore = new int[0];
  private long heapBytes;

  /**
   * Puts {@code bytes}, which must never change, into the chunk that is then the {@link
   * #lastChunk}, and shows where.
   */
  ByteBuffer add(byte[] bytes) {
    if (count == 0 || chunks[count - 1].length - used < bytes.length) {
      int usual = Math.clamp(heapBytes / 16, SMALLEST_CHUNK, LARGEST_CHUNK);
      if (bytes.length > usual / 4) {
        addChunk(bytes);
        used = bytes.length;
        return ByteBuffer.wrap(bytes);
      }
      addChunk(new byte[usual]);
    }
    byte[] chunk = chunks[count - 1];
    System.arraycopy(bytes, 0, chunk, used, bytes.length);
    used += bytes.length;
    return ByteBuffer.wrap(chunk, used - bytes.length, bytes.length);
  }

  private void addChunk(byte[] chunk) {
    byte[][] grown = count < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * count + 2);
    if (count > 0) {
      usedBefore = count <= usedBefore.length ? usedBefore : Arrays.copyOf(usedBefore, 2 * count);
      usedBefore[count - 1] = used;
    }
    grown[count++] = chunk;
    chunks = grown;
    used = 0;
    // G1 rounds a large array up to whole regions, which at worst doubles it.
    int wasted = chunk.length < 2 * LARGEST_CHUNK ? 0 : Math.min(chunk.length, REGION_BYTES);
    heapBytes += chunk.length + wasted;
  }

  int lastChunk() {
    return count - 1;
  }

  @Override
  public byte[] chunk(int number) {
    return chunks[number];
  }

  /** What has been added to a chunk. For an arena that takes no more. */
  ByteBuffer filled(int number) {
    return ByteBuffer.wrap(chunks[number], 0, number == lastChunk() ? used : usedBefore[number]);
  }

  long heapBytes() {
    return heapBytes;
  }
}
