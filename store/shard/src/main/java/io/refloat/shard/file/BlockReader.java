package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.StoragePath;
import java.util.function.Function;
import java.util.function.Supplier;
import net.jpountz.lz4.LZ4Exception;
import org.jspecify.annotations.Nullable;

/**
 * Gives one cursor its blocks, one at a time, and charges its {@link ReadScope} for the one that it
 * has and for what has been read ahead. An ordinary block that was found in the cache costs
 * nothing, since the cache has paid for it.
 */
final class BlockReader implements Function<BlockHandle, byte[]> {
  /**
   * Only long keys make a larger block, or a large value in format 1. It is charged before it is
   * unpacked.
   */
  static final int ORDINARY_BYTES = 128 << 10;

  private final StoragePath path;
  private final FileBytes bytes;
  private final @Nullable BlockCache cache;
  private final ReadScope scope;
  private final boolean cells;

  private @Nullable ReadAhead source;
  private long expectedEnd;
  private long chargedForSource;
  private long chargedForBlock;

  /**
   * @param cache null for work that reads everything once, which leaves the cache to others
   * @param cells whether these are blocks of cells, rather than indexes or filters
   */
  BlockReader(
      StoragePath path,
      FileBytes bytes,
      @Nullable BlockCache cache,
      ReadScope scope,
      boolean cells) {
    this.path = path;
    this.bytes = bytes;
    this.cache = cache;
    this.scope = scope;
    this.cells = cells;
  }

  /** Reads and unpacks a block, outside any cache or budget. */
  static byte[] load(StoragePath path, BlockHandle extent, ReadAhead source) {
    return checked(path, extent, () -> BlockCodec.unpack(source.read(extent)));
  }

  /** The same, but null for a block that would have to be charged before it is unpacked. */
  static byte @Nullable [] loadIfOrdinary(StoragePath path, BlockHandle extent, ReadAhead source) {
    return BlockReader.<byte @Nullable []>checked(
        path, extent, () -> unpackIfOrdinary(source.read(extent)));
  }

  /** All from the next block up to {@code end} will be asked for, and is best read at once. */
  void expectUpTo(long end) {
    expectedEnd = end;
  }

  @Override
  public byte[] apply(BlockHandle extent) {
    byte[] block = scope.pinned(path, extent.offset());
    if (block != null) {
      return block;
    }
    block = cache == null ? null : takeFrom(cache, extent);
    if (block == null) {
      block = checked(path, extent, () -> fetch(extent));
    }
    if (cache != null && scope.pins(cells, block.length)) {
      scope.pin(path, extent.offset(), cells, block, chargedForBlock);
      chargedForBlock = 0;
    }
    return block;
  }

  /**
   * A large block is not held while its memory is waited for. The cache may let it go meanwhile,
   * and every reader in the queue would then keep a copy that nobody has paid for.
   */
  @SuppressWarnings("UnusedVariable") // the null, without which the frame would keep the block
  private byte @Nullable [] takeFrom(BlockCache cache, BlockHandle extent) {
    byte[] block = cache.getIfPresent(path, extent.offset());
    if (block == null) {
      return null;
    }
    int length = block.length;
    if (length <= ORDINARY_BYTES) {
      chargeForBlock(0);
      return block;
    }
    block = null;
    chargeForBlock(length);
    return cache.getIfPresent(path, extent.offset());
  }

  private byte[] fetch(BlockHandle extent) {
    if (!bytes.isInMemory()) {
      scope.requireMayWait();
    }
    ReadAhead ahead = source != null ? source : new ReadAhead(bytes);
    ahead.expectUpTo(expectedEnd);
    chargeForSource(ahead.bytesHeldAfter(extent));
    // Others may wait for a load that goes through the cache, so it must not wait for memory.
    byte[] block =
        cache == null || extent.length() > ORDINARY_BYTES
            ? null
            : cache.get(path, extent, () -> unpackIfOrdinary(ahead.read(extent)));
    if (block == null) {
      block = chargeAndUnpack(extent, ahead.read(extent));
    }
    chargeForBlock(block.length);
    boolean readsOn = extent.end() < expectedEnd || (cells && extent.length() <= ORDINARY_BYTES);
    source = readsOn ? ahead : null;
    chargeForSource(source == null ? 0 : chargedForSource);
    return block;
  }

  private static byte @Nullable [] unpackIfOrdinary(ByteReader stored) {
    BlockCodec.Packed packed = BlockCodec.check(stored);
    return packed.bytes() <= ORDINARY_BYTES ? packed.unpack() : null;
  }

  private byte[] chargeAndUnpack(BlockHandle extent, ByteReader stored) {
    BlockCodec.Packed packed = BlockCodec.check(stored);
    chargeForBlock(packed.bytes());
    byte[] block = packed.unpack();
    if (cache != null) {
      cache.put(path, extent, block);
    }
    return block;
  }

  private void chargeForSource(long total) {
    if (total != chargedForSource) {
      scope.adjustCursors(total - chargedForSource);
      chargedForSource = total;
    }
  }

  private void chargeForBlock(long total) {
    if (total != chargedForBlock) {
      scope.adjustCursors(total - chargedForBlock);
      chargedForBlock = total;
    }
  }

  private static <T extends @Nullable Object> T checked(
      StoragePath path, BlockHandle extent, Supplier<T> load) {
    try {
      return load.get();
    } catch (CorruptDataException | LZ4Exception e) {
      throw new CorruptDataException("sorted file " + path + " at " + extent.offset(), e);
    }
  }
}
