package io.refloat.shard.file;

import io.refloat.shard.cells.CellDemand;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.KeyRange;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of cells with which a read begins in several files, which one thread fetches side by
 * side. A thread for each would cost more than the read, and an heir makes hundreds of them before
 * it is back.
 *
 * <p>A scan may begin just before the end of a block, and then pays another round trip for the
 * next. Among thousands of shards some always do. So the batch also takes the blocks that the scan
 * would need next, which the indexes show. See journal/decisions/cold-heirs.md.
 */
public final class BlockBatch {
  /** Seven files and the most runs that a shard has, and a few more. */
  private static final int MOST_FILES = 24;

  /** For three next blocks of files, or one of every run. Those that are needed first get it. */
  private static final int MOST_NEXT_BYTES = 64 << 10;

  private static final Comparator<Block> BY_LAST_ROW =
      (one, other) -> Arrays.compareUnsigned(one.lastRow, other.lastRow);

  private final @Nullable KeyRange scanned;
  private final List<Seek> seeks = new ArrayList<>();

  /** {@code scanned} is null for a read of one row. */
  public BlockBatch(@Nullable KeyRange scanned) {
    this.scanned = scanned;
  }

  private static final class Block {
    final BlockHandle extent;

    /** No cell of it has a later row. */
    final byte[] lastRow;

    Block(BlockHandle extent, byte[] lastRow) {
      this.extent = extent;
      this.lastRow = lastRow;
    }
  }

  /** A file, as far as its blocks are fetched. */
  record Source(StoragePath path, FileBytes bytes, BlockCache cache) {}

  private record Seek(Source source, Block first, @Nullable Block next) {}

  /** Blocks that follow each other. */
  private record Read(Source source, List<BlockHandle> extents) {}

  private record Begun(
      Source source, List<Claim> claims, long offset, Supplier<ByteBuffer> bytes) {}

  private record Claim(BlockHandle extent, BlockCache.Load load) {}

  private record Fetched(StoragePath path, long offset, byte[] block) {}

  boolean isForAScan() {
    return scanned != null;
  }

  /** Adds a seek in a section. False if the batch is full, or that finds no ordinary block. */
  boolean add(Source source, StoredCell key, RowBlockCursor index, CellDemand demand) {
    Block first = ordinaryBlock(source, index.seek(key), demand);
    if (first == null || seeks.size() == MOST_FILES) {
      return false;
    }
    boolean goesOn = scanned != null && scanned.endsAfter(first.lastRow, 0, first.lastRow.length);
    Block next = goesOn ? ordinaryBlock(source, index.next(), demand) : null;
    boolean adjoins = next != null && next.extent.offset() == first.extent.end();
    return seeks.add(new Seek(source, first, adjoins ? next : null));
  }

  private static @Nullable Block ordinaryBlock(
      Source source, @Nullable StoredCell entry, CellDemand demand) {
    return entry != null
            && IndexEntry.of(entry) instanceof IndexEntry.Block block
            && block.extent().length() <= BlockReader.ORDINARY_BYTES
            && block.extent().end() <= source.bytes.length()
            && demand.mayNeed(IndexEntry.boundsOf(entry))
        ? new Block(block.extent(), entry.copyRow())
        : null;
  }

  /**
   * Brings the blocks into the cache and the scope, but for those that others are loading. Others
   * may wait for its loads too, so it waits for memory only before and after them.
   */
  public void fetch(ReadScope scope, Executor threads) {
    List<Read> reads = plan();
    long stored = 0;
    for (Read read : reads) {
      stored += read.extents.getLast().end() - read.extents.getFirst().offset();
    }
    scope.adjustCursors(stored);
    List<Fetched> fetched = load(reads, threads);
    scope.adjustCursors(-stored);
    for (Fetched one : fetched) {
      if (scope.pins(true, one.block.length)) {
        scope.adjustCursors(one.block.length);
        scope.pin(one.path, one.offset, true, one.block, one.block.length);
      }
    }
  }

  /** Next blocks are of no use beyond the row at which some file would need its third. */
  private List<Read> plan() {
    seeks.sort((one, other) -> BY_LAST_ROW.compare(one.first, other.first));
    var reads = new ArrayList<Read>();
    Block horizon = null;
    int room = MOST_NEXT_BYTES;
    for (Seek seek : seeks) {
      var extents = new ArrayList<>(List.of(seek.first.extent));
      if (seek.next != null
          && seek.next.extent.length() <= room
          && (horizon == null || BY_LAST_ROW.compare(seek.first, horizon) < 0)) {
        room -= seek.next.extent.length();
        extents.add(seek.next.extent);
        if (horizon == null || BY_LAST_ROW.compare(seek.next, horizon) < 0) {
          horizon = seek.next;
        }
      }
      Source source = seek.source;
      extents.removeIf(it -> source.cache.getIfPresent(source.path, it.offset()) != null);
      if (!extents.isEmpty()) {
        reads.add(new Read(source, extents));
      }
    }
    return reads;
  }

  private static List<Fetched> load(List<Read> reads, Executor threads) {
    var all = new ArrayList<Claim>();
    var begun = new ArrayList<Begun>();
    var fetched = new ArrayList<Fetched>();
    try {
      for (Read read : reads) {
        List<Claim> claims = claim(read);
        all.addAll(claims);
        if (!claims.isEmpty()) {
          long offset = claims.getFirst().extent.offset();
          int count = (int) (claims.getLast().extent.end() - offset);
          var bytes = read.source.bytes.beginRead(offset, count, threads);
          begun.add(new Begun(read.source, claims, offset, bytes));
        }
      }
      begun.forEach(one -> finish(one, fetched));
      return fetched;
    } finally {
      all.forEach(claim -> claim.load.end(null));
    }
  }

  private static List<Claim> claim(Read read) {
    var claims = new ArrayList<Claim>();
    for (BlockHandle extent : read.extents) {
      BlockCache.Load load = read.source.cache.tryBeginLoad(read.source.path, extent.offset());
      if (load != null) {
        claims.add(new Claim(extent, load));
      }
    }
    return claims;
  }

  private static void finish(Begun begun, List<Fetched> into) {
    Source source = begun.source;
    var stored = new ReadAhead(source.bytes, begun.offset, begun.bytes.get());
    for (Claim claim : begun.claims) {
      byte[] block = BlockReader.loadIfOrdinary(source.path, claim.extent, stored);
      if (block != null) {
        source.cache.put(source.path, claim.extent, block);
        into.add(new Fetched(source.path, claim.extent.offset(), block));
      }
      claim.load.end(block);
    }
  }
}
