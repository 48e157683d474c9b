package io.refloat.shard.file;

import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.ChunkedValues;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.FileReader;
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

  private final StoragePath path;
  private final List<FileRemains> remains;
  private final Predicate<StoredCell> wanted;
  private final LongConsumer onRead;
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Ending> endings = new ArrayList<>();
  private @Nullable StoredCell last;

  /** Of the blocks so far in this run, or null if some of them may be lost. */
  private @Nullable Set<Integer> lengths;

  /** {@code offset} is where the history ends. */
  private record Ending(long offset, Footer footer) {}

  private SalvagedCells(
      StoragePath path,
      List<FileRemains> remains,
      Predicate<StoredCell> wanted,
      LongConsumer onRead) {
    this.path = path;
    this.remains = remains;
    this.wanted = wanted;
    this.onRead = onRead;
  }

  /**
   * Reads all of {@code remains}.
   *
   * @param ofRuns the file holds many sorted files, and other bytes after them
   * @param onRead is told the size of each read, and may throw
   */
  public static SalvagedCells in(
      StoragePath path,
      List<FileRemains> remains,
      boolean ofRuns,
      Predicate<StoredCell> wanted,
      LongConsumer onRead) {
    var cells = new SalvagedCells(path, remains, wanted, onRead);
    remains.forEach(stretch -> cells.search(stretch, ofRuns));
    return cells;
  }

  /**
   * A value may itself hold blocks, and a search that begins in the middle of it finds those. So
   * blocks count only if they follow one another up to a gap or to the end of a sorted file.
   */
  private void search(FileRemains stretch, boolean ofRuns) {
    var search = new BlockSearch(stretch, onRead);
    int certain = pieces.size();
    StoredCell lastCertain = last;
    var lastBlock = new BlockHandle(0, 0);
    lengths = ofRuns && stretch.start() == 0 ? new HashSet<>() : null;
    for (long offset = stretch.start(); offset <= stretch.end(); ) {
      BlockSearch.Found found = search.at(offset);
      if (found instanceof BlockSearch.Block(BlockHandle extent, byte[] bytes)) {
        note(extent, bytes, ofRuns);
        if (lengths != null) {
          lengths.add(extent.length());
        }
        lastBlock = extent;
        offset = extent.end();
        continue;
      }
      boolean holds =
          found == BlockSearch.Nothing.CUT_SHORT && stretch.end() < stretch.file().length();
      if (found instanceof BlockSearch.End(Footer footer)
          && (ofRuns || offset + Footer.BYTES == stretch.file().length())) {
        noteEnding(offset, footer, lastBlock);
        holds = true;
        lengths = new HashSet<>();
        offset += Footer.BYTES;
      } else {
        lengths = null;
        offset++;
      }
      if (holds) {
        certain = pieces.size();
        lastCertain = last;
      } else {
        pieces.subList(certain, pieces.size()).clear();
        last = lastCertain;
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

  private void note(BlockHandle extent, byte[] block, boolean ofRuns) {
    var chunks = new ArrayList<BlockHandle>();
    StoredCell previous = null;
    boolean ascends = false;
    boolean isWanted = false;
    boolean isIndex = true;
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
    if (!isIndex
        || (previous != null && pointsToNoBlock(IndexEntry.of(previous), extent, ofRuns))) {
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
        .filter(it -> isSound(it.offset - it.footer.history().length(), it.offset))
        .map(this::checkpointOf)
        .iterator();
  }

  private WriteHistorySnapshot checkpointOf(Ending ending) {
    Footer footer = ending.footer;
    int length = footer.history().length();
    return WriteHistorySnapshot.decode(
        footer, load(new BlockHandle(ending.offset - length, length)));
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
  private boolean pointsToNoBlock(IndexEntry entry, BlockHandle index, boolean ofRuns) {
    int length = entry.extent().length();
    // The index of a section follows its last block.
    if (entry instanceof IndexEntry.Block
        && isNoBlock(new BlockHandle(index.offset() - length, length))) {
      return true;
    }
    return ofRuns ? lengths != null && !lengths.contains(length) : isNoBlock(entry.extent());
  }

  /** False if its bytes are lost, so that nobody can tell. */
  private boolean isNoBlock(BlockHandle extent) {
    if (!isSound(extent.offset(), extent.end())) {
      return false;
    }
    try {
      var _ = load(extent);
      return false;
    } catch (CorruptDataException _) {
      return true;
    }
  }

  private boolean isSound(long from, long to) {
    return remains.stream().anyMatch(it -> it.start() <= from && to <= it.end());
  }

  /** Reads nothing ahead, which might be lost. */
  private byte[] load(BlockHandle extent) {
    FileReader file = remains.getFirst().file();
    onRead.accept(extent.length());
    return BlockReader.load(
        path, extent, new ReadAhead(new FileBytes.Slice(file, 0, file.length())));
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
          cells = CellBlockBuilder.cursorOf(load(piece.extent), chunks());
        } else {
          return null;
        }
      }
    }

    private boolean hasAllChunks(StoredCell cell) {
      List<BlockHandle> chunks = ValueChunks.extents(cell.value());
      return isSound(origin + chunks.getFirst().offset(), origin + chunks.getLast().end());
    }

    private ChunkedValues chunks() {
      return (places, _, each) -> {
        for (BlockHandle chunk : ValueChunks.extents(places)) {
          var stored = new BlockHandle(origin + chunk.offset(), chunk.length());
          each.accept(new ByteReader(load(stored)));
        }
      };
    }

    @Override
    public Sequence newest() {
      return Sequence.LAST;
    }
  }
}
