package io.refloat.shard.file;

import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Says which rows a section of a file certainly lacks, and is wrong about 1% of the others. It is
 * probed as the plain bytes that the block cache holds.
 */
final class BloomFilter {
  private static final int BITS_PER_ROW = 10;
  private static final int PROBES = 7;
  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private BloomFilter() {}

  static long hashOfRow(StoredCell cell) {
    return HASH.hash(cell.array(), cell.rowFrom(), cell.rowTo() - cell.rowFrom(), 0);
  }

  static byte[] of(long[] hashes) {
    var filter = new byte[hashes.length * BITS_PER_ROW / Byte.SIZE + Long.BYTES];
    for (long hash : hashes) {
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(filter, hash, probe);
        filter[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    return filter;
  }

  static boolean mayContain(byte[] filter, long hash) {
    if (filter.length == 0) {
      throw new CorruptDataException("a filter is empty");
    }
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bit(filter, hash, probe);
      if ((filter[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int bit(byte[] filter, long hash, int probe) {
    long mixed = hash + probe * Long.rotateLeft(hash, Integer.SIZE);
    return (int) Math.unsignedMultiplyHigh(mixed, (long) filter.length * Byte.SIZE);
  }
}
