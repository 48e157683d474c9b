package io.refloat.shard.file;

import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Says which rows a section of a file certainly lacks. With 10 bits a row it is wrong about 1% of
 * the others, and with 4 about 15%. It is probed as the plain bytes that the block cache holds.
 *
 * <pre>
 * filter = bits..., number of probes
 * </pre>
 */
final class BloomFilter {
  /** A filter of format 1 is all bits, and does not say. */
  private static final int PROBES_OF_FORMAT_1 = 7;

  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private BloomFilter() {}

  static long hashOfRow(StoredCell cell) {
    return HASH.hash(cell.array(), cell.rowFrom(), cell.rowTo() - cell.rowFrom(), 0);
  }

  static byte[] of(long[] hashes, int bitsPerRow) {
    int probes = (int) Math.round(bitsPerRow * Math.log(2));
    int bytes = hashes.length * bitsPerRow / Byte.SIZE + Long.BYTES;
    var filter = new byte[bytes + 1];
    filter[bytes] = (byte) probes;
    for (long hash : hashes) {
      for (int probe = 0; probe < probes; probe++) {
        int bit = bit(bytes, hash, probe);
        filter[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    return filter;
  }

  static boolean mayContain(byte[] filter, int format, long hash) {
    int bytes = format == 1 ? filter.length : filter.length - 1;
    if (bytes <= 0) {
      throw new CorruptDataException("a filter is empty");
    }
    int probes = format == 1 ? PROBES_OF_FORMAT_1 : filter[bytes];
    for (int probe = 0; probe < probes; probe++) {
      int bit = bit(bytes, hash, probe);
      if ((filter[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int bit(int bytes, long hash, int probe) {
    long mixed = hash + probe * Long.rotateLeft(hash, Integer.SIZE);
    return (int) Math.unsignedMultiplyHigh(mixed, (long) bytes * Byte.SIZE);
  }
}
