package io.refloat.shard.file;

import io.refloat.shard.cells.CellDemand;
import io.refloat.shard.cells.StoredCell;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of cells from several files, which one thread fetches side by side. A thread for each
 * would cost more than the read, and an heir makes hundreds of them before it is back.
 */
public final class BlockBatch {
  private static final int MOST_READS = 16;

  /** Of ten blocks this small, a short scan nearly always runs off the end of one or another. */
  private static final int SMALL_BLOCK_BYTES = 6 << 10;

  private final List<Read> reads = new ArrayList<>();

  /** Blocks that follow each other. */
  record Read(StoragePath path, FileBytes file, BlockCache cache, List<BlockHandle> extents) {
    long offset() {
      return extents.getFirst().offset();
    }

    int bytes() {
      return (int) (extents.getLast().end() - offset());
    }
  }

  private record Begun(Read read, BlockCache.Load load, Supplier<ByteBuffer> bytes) {}

  private record Fetched(StoragePath path, long offset, byte[] block) {}

  /** What to read of a section for a seek to {@code key}. Empty if that is no ordinary block. */
  static List<BlockHandle> extentsAt(
      StoredCell key, RowBlockCursor index, CellDemand demand, boolean isScan) {
    BlockHandle first = ordinaryBlock(index.seek(key), demand);
    if (first == null) {
      return List.of();
    }
    BlockHandle next =
        isScan && first.length() <= SMALL_BLOCK_BYTES ? ordinaryBlock(index.next(), demand) : null;
    return next != null && next.offset() == first.end() ? List.of(first, next) : List.of(first);
  }

  private static @Nullable BlockHandle ordinaryBlock(
      @Nullable StoredCell entry, CellDemand demand) {
    return entry != null
            && IndexEntry.of(entry) instanceof IndexEntry.Block block
            && block.extent().length() <= BlockReader.ORDINARY_BYTES
            && demand.mayNeed(IndexEntry.boundsOf(entry))
        ? block.extent()
        : null;
  }

  /** False if the batch is full. */
  boolean add(Read read) {
    return reads.size() < MOST_READS && reads.add(read);
  }

  /**
   * Brings the blocks into the cache and the scope, but for those that others are loading. Others
   * may wait for its loads too, so it waits for memory only before and after them.
   */
  public void fetch(ReadScope scope, Executor threads) {
    long stored = 0;
    for (Read read : reads) {
      stored += read.bytes();
    }
    scope.adjustCursors(stored);
    List<Fetched> fetched = load(threads);
    scope.adjustCursors(-stored);
    for (Fetched one : fetched) {
      if (scope.pins(true, one.block.length)) {
        scope.adjustCursors(one.block.length);
        scope.pin(one.path, one.offset, true, one.block, one.block.length);
      }
    }
  }

  private List<Fetched> load(Executor threads) {
    var loads = new ArrayList<BlockCache.Load>();
    var begun = new ArrayList<Begun>();
    var fetched = new ArrayList<Fetched>();
    try {
      for (Read read : reads) {
        BlockCache.Load load = read.cache.tryBeginLoad(read.path, read.offset());
        if (load != null) {
          loads.add(load);
          begun.add(
              new Begun(read, load, read.file.beginRead(read.offset(), read.bytes(), threads)));
        }
      }
      begun.forEach(one -> finish(one, fetched));
      return fetched;
    } finally {
      loads.forEach(load -> load.end(null));
    }
  }

  private static void finish(Begun begun, List<Fetched> into) {
    Read read = begun.read;
    var stored = new ReadAhead(read.file, read.offset(), begun.bytes.get());
    for (BlockHandle extent : read.extents) {
      byte[] block = BlockReader.loadIfOrdinary(read.path, extent, stored);
      if (block != null) {
        read.cache.put(read.path, extent, block);
        into.add(new Fetched(read.path, extent.offset(), block));
      }
      begun.load.end(block);
    }
  }
}
