package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** A block as stored: a CRC32C of the rest, its own length, and its bytes in LZ4. */
final class BlockCodec {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** No bytes compress better than this in LZ4. */
  private static final int GREATEST_RATIO = 255;

  // Native where that can be loaded. In plain Java, compressing is half the cost of a merge.
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
  private static final LZ4Compressor COMPRESSOR = LZ4.fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR = LZ4.safeDecompressor();

  private BlockCodec() {}

  static ByteBuffer pack(ByteReader block) {
    int bytes = block.remaining();
    var stored = new byte[HEADER_BYTES + COMPRESSOR.maxCompressedLength(bytes)];
    int end =
        HEADER_BYTES
            + COMPRESSOR.compress(block.array(), block.position(), bytes, stored, HEADER_BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(stored, 0, end).putInt(Integer.BYTES, bytes);
    return buffer.putInt(0, ByteReader.checksum(stored, Integer.BYTES, end));
  }

  /** A stored block whose checksum is right, and which takes {@code bytes} once it is unpacked. */
  record Packed(ByteReader compressed, int bytes) {
    byte[] unpack() {
      var block = new byte[bytes];
      int length =
          DECOMPRESSOR.decompress(
              compressed.array(), compressed.position(), compressed.remaining(), block, 0);
      if (length != block.length) {
        throw new CorruptDataException("a block is shorter than it says");
      }
      return block;
    }
  }

  static Packed check(ByteReader stored) {
    int checksum = stored.readInt();
    int end = stored.position() + stored.remaining();
    if (ByteReader.checksum(stored.array(), stored.position(), end) != checksum) {
      throw new CorruptDataException("a block fails its checksum");
    }
    int bytes = stored.readInt();
    if (bytes < 0 || bytes / GREATEST_RATIO > stored.remaining()) {
      throw new CorruptDataException("a block cannot be as long as it says");
    }
    return new Packed(stored, bytes);
  }

  static byte[] unpack(ByteReader stored) {
    return check(stored).unpack();
  }
}
