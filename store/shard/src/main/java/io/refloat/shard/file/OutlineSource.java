package io.refloat.shard.file;

import io.refloat.storage.StoragePath;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives an open file's {@link FileOutline} the blocks that are small enough to be stored once more.
 * They come from the cache, or else all in one read.
 */
final class OutlineSource implements Function<BlockHandle, byte @Nullable []> {
  private static final int LARGEST_ROOT_BYTES = 32 << 10;

  /** That of some hundreds of clients. */
  private static final int LARGEST_HISTORY_BYTES = 16 << 10;

  /** Of a section's index, and of its filter. */
  private static final int LARGEST_SECTION_PART_BYTES = 4 << 10;

  private final StoragePath path;
  private final FileBytes file;
  private final BlockCache cache;
  private final Footer footer;
  private final boolean withHistory;
  private @Nullable ReadAhead end;

  OutlineSource(
      StoragePath path, FileBytes file, BlockCache cache, Footer footer, boolean wantsHistory) {
    this.path = path;
    this.file = file;
    this.cache = cache;
    this.footer = footer;
    withHistory = wantsHistory && footer.history().length() <= LARGEST_HISTORY_BYTES;
  }

  @Override
  public byte @Nullable [] apply(BlockHandle extent) {
    if (!isWanted(extent)) {
      return null;
    }
    byte[] block = cache.getIfPresent(path, extent.offset());
    if (block == null) {
      block = FileOutline.unpackIfSound(path, extent, end());
      if (block != null) {
        cache.put(path, extent, block); // for the outlines that follow the shard's next flush
      }
    }
    return block;
  }

  private boolean isWanted(BlockHandle extent) {
    if (extent.equals(footer.history())) {
      return withHistory;
    }
    boolean isRoot = extent.equals(footer.topIndex());
    return extent.length() <= (isRoot ? LARGEST_ROOT_BYTES : LARGEST_SECTION_PART_BYTES);
  }

  private ReadAhead end() {
    if (end == null) {
      BlockHandle root = footer.topIndex();
      long until = Math.min((withHistory ? footer.history() : root).end(), file.length());
      long from = root.offset() - 2L * LARGEST_SECTION_PART_BYTES;
      long start = Math.clamp(isWanted(root) ? from : root.end(), 0, until);
      end = new ReadAhead(file, start, file.read(start, (int) (until - start)));
    }
    return end;
  }
}
