package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import java.nio.ByteBuffer;

/**
 * Chooses the compression for one kind of a file's blocks. Zstandard takes three times as long to
 * read as LZ4, so it is used only in compactions, and only while it saves much.
 */
final class BlockPacker {
  private static final int BLOCKS_BETWEEN_TRIALS = 32;
  private static final double LEAST_SAVING = 0.2;

  private final boolean triesZstd;
  private long blocks;
  private boolean usesZstd;

  BlockPacker(FileLayout layout) {
    triesZstd = layout.compacted();
  }

  ByteBuffer pack(ByteReader block) {
    if (!triesZstd || block.remaining() > BlockCodec.MOST_ZSTD_BYTES) {
      return BlockCodec.pack(block);
    }
    if (blocks++ % BLOCKS_BETWEEN_TRIALS != 0) {
      return usesZstd ? BlockCodec.packWithZstd(block) : BlockCodec.pack(block);
    }
    ByteBuffer quick = BlockCodec.pack(block);
    ByteBuffer small = BlockCodec.packWithZstd(block);
    usesZstd = small.remaining() <= (1 - LEAST_SAVING) * quick.remaining();
    return usesZstd ? small : quick;
  }
}
