package io.refloat.shard.file;

import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.ChunkedValues;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.FileRemains;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cells that can still be read in a lost sorted file, or in a lost file of runs. Any index may
 * be gone, so it goes through all that is left and knows the blocks by their checksums.
 *
 * <p>A value may itself hold blocks, and its chunks may look like cells. So it follows blocks only
 * from a place where one is sure to begin, and keeps none that may be a chunk:
 * journal/bugs/salvage-took-values-for-structure.md.
 */
public final class SalvagedCells {
  /**
   * A block of cells.
   *
   * @param chunksFrom the chunks of its values lie from here up to the block
   * @param origin where its sorted file or run begins, if it has chunks
   * @param ascends whether it sorts after the one that was found before it
   */
  private record Piece(
      BlockHandle extent, long chunksFrom, long origin, boolean ascends, boolean isWanted) {}

  /** Where a sorted file lies, alone or among runs. */
  public record Place(long start, long end) {}

  /**
   * What is known of a lost file without reading it.
   *
   * @param ofRuns it holds many sorted files, and other bytes after them
   * @param sortedFiles those whose places are known
   * @param layout only the size of its chunks matters
   */
  public record Shape(boolean ofRuns, List<Place> sortedFiles, FileLayout layout) {}

  private final SoundBytes bytes;
  private final Shape shape;
  private final SalvagedIndexes indexes;
  private final Predicate<StoredCell> wanted;

  private final List<Piece> pieces = new ArrayList<>();
  private final List<Ending> endings = new ArrayList<>();
  private @Nullable StoredCell last;

  /** Of the blocks so far in this run, or null if some of them may be lost. */
  private @Nullable Set<Integer> lengths;

  /** {@code offset} is where the history ends. */
  private record Ending(long offset, Footer footer) {}

  private SalvagedCells(SoundBytes bytes, Shape shape, Predicate<StoredCell> wanted) {
    this.bytes = bytes;
    this.shape = shape;
    this.wanted = wanted;
    this.indexes = new SalvagedIndexes(bytes, shape.sortedFiles());
  }

  /**
   * Reads all of {@code remains}.
   *
   * @param onRead is told the size of each read, and may throw
   */
  public static SalvagedCells in(
      StoragePath path,
      List<FileRemains> remains,
      Shape shape,
      Predicate<StoredCell> wanted,
      LongConsumer onRead) {
    var cells = new SalvagedCells(new SoundBytes(path, remains, onRead), shape, wanted);
    remains.forEach(cells::search);
    return cells;
  }

  private void search(FileRemains stretch) {
    var search = new BlockSearch(stretch, bytes.onRead());
    for (long offset = stretch.start(); offset < stretch.end(); ) {
      long named = indexes.boundaryFrom(offset);
      long start = search.boundaryWithin(offset, named).orElse(named);
      offset = start < stretch.end() ? follow(search, start, start == named) + 1 : start;
    }
  }

  /**
   * Notes blocks for as long as one follows another, and returns where that ends. Only a later
   * block can show that one is a chunk, so the last are dropped unless they cannot be.
   */
  private long follow(BlockSearch search, long start, boolean isNamed) {
    int certain = pieces.size();
    StoredCell lastCertain = last;
    var lastBlock = new BlockHandle(0, 0);
    boolean mayBeInValue = !isNamed;
    lengths = shape.ofRuns() && start == 0 ? new HashSet<>() : null;
    for (long offset = start; ; ) {
      boolean mayBeChunk = false;
      switch (search.at(offset)) {
        case BlockSearch.Block(BlockHandle extent, byte[] block) -> {
          // Each chunk is full, or follows one that is.
          boolean isUnnamed = !indexes.namesCells(offset) && !indexes.namesOther(offset);
          boolean isFull = isUnnamed && block.length == shape.layout().chunkBytes();
          mayBeChunk = isFull || (isUnnamed && mayBeInValue);
          mayBeInValue = isFull;
          note(extent, block);
          lastBlock = extent;
          offset = extent.end();
        }
        case BlockSearch.End(Footer footer) -> {
          noteEnding(offset, footer, lastBlock);
          mayBeInValue = false;
          lengths = new HashSet<>();
          offset += Footer.BYTES;
        }
        case BlockSearch.Nothing _ -> {
          pieces.subList(certain, pieces.size()).clear();
          last = lastCertain;
          return offset;
        }
      }
      if (!mayBeChunk) {
        certain = pieces.size();
        lastCertain = last;
      }
    }
  }

  private void noteEnding(long offset, Footer footer, BlockHandle lastBlock) {
    if (!footer.hasSummary()) {
      endings.add(new Ending(offset, footer));
    } else if (lastBlock.end() == offset) {
      endings.add(new Ending(lastBlock.offset(), footer));
    }
  }

  private void note(BlockHandle extent, byte[] block) {
    if (!indexes.namesOther(extent.offset())) {
      noteIfOfCells(extent, block);
    }
    if (lengths != null) {
      lengths.add(extent.length());
    }
  }

  private void noteIfOfCells(BlockHandle extent, byte[] block) {
    var chunks = new ArrayList<BlockHandle>();
    StoredCell previous = null;
    boolean ascends = false;
    boolean isWanted = false;
    boolean isIndex = !indexes.namesCells(extent.offset());
    var indexed = new BlockHandle(0, 0);
    try {
      var cells =
          CellBlockBuilder.cursorOf(
              block, (places, _, _) -> chunks.addAll(ValueChunks.extents(places)));
      for (StoredCell cell = cells.next(); cell != null; cell = cells.next()) {
        if (cell.isAfterRow() || (previous != null && previous.compareTo(cell) > 0)) {
          return;
        }
        ascends = previous != null ? ascends : last != null && last.compareTo(cell) < 0;
        isWanted |= wanted.test(cell);
        BlockHandle entry = isIndex && !cell.isChunked() ? IndexEntry.extentIn(cell) : null;
        isIndex =
            entry != null && entry.offset() >= indexed.end() && entry.end() <= extent.offset();
        indexed = entry != null ? entry : indexed;
        cell.forEachPartOfValue(_ -> {});
        previous = cell.copy();
      }
    } catch (CorruptDataException _) {
      return; // a filter, a checkpoint or a chunk
    }
    if (!isIndex || (previous != null && pointsToNoBlock(IndexEntry.of(previous), extent))) {
      // The last chunk was written just before the block.
      long origin = extent.offset() - (chunks.isEmpty() ? 0 : chunks.getLast().end());
      long chunksFrom = origin + (chunks.isEmpty() ? 0 : chunks.getFirst().offset());
      pieces.add(new Piece(extent, chunksFrom, origin, ascends, isWanted));
      last = previous;
    }
  }

  /** The checkpoints that are left, of the sorted files or runs for which {@code asOf} holds. */
  public Iterator<WriteHistorySnapshot> checkpoints(Predicate<Sequence> asOf) {
    return endings.stream()
        .filter(it -> asOf.test(it.footer.checkpointAsOf()))
        .filter(it -> bytes.has(it.offset - it.footer.history().length(), it.offset))
        .map(this::checkpointOf)
        .iterator();
  }

  private WriteHistorySnapshot checkpointOf(Ending ending) {
    Footer footer = ending.footer;
    int length = footer.history().length();
    return WriteHistorySnapshot.decode(
        footer, bytes.load(new BlockHandle(ending.offset - length, length)));
  }

  /** The wanted cells. A sorted file gives at most one cursor, and a file of runs one for each. */
  public List<CellCursor> cursors() {
    var cursors = new ArrayList<CellCursor>();
    var inOrder = new ArrayList<Piece>();
    long claimedFrom = Long.MAX_VALUE;
    // Backwards, since a chunk may look like a block of cells, and only a later block can tell.
    for (Piece piece : pieces.reversed()) {
      if (piece.extent.offset() < claimedFrom) {
        claimedFrom = piece.chunksFrom;
        if (piece.isWanted) {
          inOrder.add(piece);
        }
      }
      if (!piece.ascends && !inOrder.isEmpty()) {
        cursors.add(new Cursor(List.copyOf(inOrder.reversed()).iterator()));
        inOrder.clear();
      }
    }
    return cursors;
  }

  /**
   * Whether the last entry of what looks like an index is false. The places in an index of a run
   * count from where that begins, which is not known.
   */
  private boolean pointsToNoBlock(IndexEntry entry, BlockHandle index) {
    int length = entry.extent().length();
    // The index of a section follows its last block.
    if (entry instanceof IndexEntry.Block
        && isNoBlock(new BlockHandle(index.offset() - length, length))) {
      return true;
    }
    return shape.ofRuns()
        ? lengths != null && !lengths.contains(length)
        : isNoBlock(entry.extent());
  }

  /** False if its bytes are lost, so that nobody can tell. */
  private boolean isNoBlock(BlockHandle extent) {
    if (!bytes.has(extent.offset(), extent.end())) {
      return false;
    }
    try {
      var _ = bytes.load(extent);
      return false;
    } catch (CorruptDataException _) {
      return true;
    }
  }

  private final class Cursor implements CellCursor {
    private final Iterator<Piece> ahead;
    private BlockCursor cells = new RowBlockCursor(new RowBlockBuilder().finish());
    private long origin;

    Cursor(Iterator<Piece> ahead) {
      this.ahead = ahead;
    }

    @Override
    public @Nullable StoredCell seek(StoredCell key) {
      StoredCell cell = next();
      while (cell != null && cell.compareTo(key) < 0) {
        cell = next();
      }
      return cell;
    }

    @Override
    public @Nullable StoredCell next() {
      while (true) {
        StoredCell cell = cells.next();
        if (cell != null) {
          if (wanted.test(cell) && (!cell.isChunked() || hasAllChunks(cell))) {
            return cell;
          }
        } else if (ahead.hasNext()) {
          Piece piece = ahead.next();
          origin = piece.origin;
          cells = CellBlockBuilder.cursorOf(bytes.load(piece.extent), chunks());
        } else {
          return null;
        }
      }
    }

    private boolean hasAllChunks(StoredCell cell) {
      List<BlockHandle> chunks = ValueChunks.extents(cell.value());
      return bytes.has(origin + chunks.getFirst().offset(), origin + chunks.getLast().end());
    }

    private ChunkedValues chunks() {
      return (places, _, each) -> {
        for (BlockHandle chunk : ValueChunks.extents(places)) {
          var stored = new BlockHandle(origin + chunk.offset(), chunk.length());
          each.accept(new ByteReader(bytes.load(stored)));
        }
      };
    }

    @Override
    public Sequence newest() {
      return Sequence.LAST;
    }
  }
}
