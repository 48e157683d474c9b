package io.refloat.shard.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * A block as stored: a CRC32C of the rest, its own length, and its bytes in LZ4. If that length has
 * its highest bit set, the length of a frame of Zstandard follows instead, and then that frame.
 */
public final class BlockCodec {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  static final int IS_ZSTD = Integer.MIN_VALUE;

  /** A frame may hold any number of bytes, so only this bounds what a damaged one can ask for. */
  static final int MOST_ZSTD_BYTES = BlockReader.ORDINARY_BYTES;

  private static final int ZSTD_LEVEL = 1;

  /** No bytes compress better than this in LZ4. */
  private static final int GREATEST_RATIO = 255;

  // Native where that can be loaded. In plain Java, compressing is half the cost of a merge.
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
  private static final LZ4Compressor COMPRESSOR = LZ4.fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR = LZ4.safeDecompressor();

  private BlockCodec() {}

  /** Loads both libraries, or fails if this machine cannot. */
  public static void load() {
    try {
      var _ = unpack(ByteReader.of(packWithZstd(new ByteReader(new byte[1]))));
    } catch (LinkageError e) {
      throw new IllegalStateException(
          "Zstandard's native library cannot be loaded; if the temporary folder is full or mounted noexec, name another with -DZstdTempFolder in REFLOAT_JAVA_OPTS",
          e);
    }
  }

  static ByteBuffer pack(ByteReader block) {
    int bytes = block.remaining();
    var stored = new byte[HEADER_BYTES + COMPRESSOR.maxCompressedLength(bytes)];
    int end =
        HEADER_BYTES
            + COMPRESSOR.compress(block.array(), block.position(), bytes, stored, HEADER_BYTES);
    return withHeader(stored, end, bytes);
  }

  static ByteBuffer packWithZstd(ByteReader block) {
    int bytes = block.remaining();
    int start = HEADER_BYTES + Integer.BYTES;
    var stored = new byte[start + (int) Zstd.compressBound(bytes)];
    int frame =
        (int)
            Zstd.compressByteArray(
                stored,
                start,
                stored.length - start,
                block.array(),
                block.position(),
                bytes,
                ZSTD_LEVEL);
    ByteBuffer.wrap(stored).putInt(HEADER_BYTES, frame);
    return withHeader(stored, start + frame, bytes | IS_ZSTD);
  }

  private static ByteBuffer withHeader(byte[] stored, int end, int length) {
    ByteBuffer buffer = ByteBuffer.wrap(stored, 0, end).putInt(Integer.BYTES, length);
    return buffer.putInt(0, ByteReader.checksum(stored, Integer.BYTES, end));
  }

  /** A stored block whose checksum is right, and which takes {@code bytes} once it is unpacked. */
  record Packed(ByteReader compressed, int bytes, boolean isZstd) {
    byte[] unpack() {
      var block = new byte[bytes];
      int length =
          isZstd
              ? unpackZstd(block)
              : DECOMPRESSOR.decompress(
                  compressed.array(), compressed.position(), compressed.remaining(), block, 0);
      if (length != block.length) {
        throw new CorruptDataException("a block is shorter than it says");
      }
      return block;
    }

    private int unpackZstd(byte[] block) {
      try {
        return (int)
            Zstd.decompressByteArray(
                block, 0, bytes, compressed.array(), compressed.position(), compressed.remaining());
      } catch (ZstdException e) {
        throw new CorruptDataException("a block cannot be unpacked", e);
      }
    }
  }

  static Packed check(ByteReader stored) {
    int checksum = stored.readInt();
    int end = stored.position() + stored.remaining();
    if (ByteReader.checksum(stored.array(), stored.position(), end) != checksum) {
      throw new CorruptDataException("a block fails its checksum");
    }
    int length = stored.readInt();
    int bytes = length & ~IS_ZSTD;
    boolean isZstd = length != bytes;
    if (isZstd
        ? stored.readInt() != stored.remaining() || bytes > MOST_ZSTD_BYTES
        : bytes / GREATEST_RATIO > stored.remaining()) {
      throw new CorruptDataException("a block cannot be as long as it says");
    }
    return new Packed(stored, bytes, isZstd);
  }

  static byte[] unpack(ByteReader stored) {
    return check(stored).unpack();
  }
}
