package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.FileRef;
import io.refloat.storage.FileReader;
import io.refloat.storage.SharedStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A sorted file, as far as a shard refers to it. Any number of threads may read. */
public final class SortedFile {
  private final FileRef ref;
  private final FileBytes reader;
  private final BlockCache cache;
  private final Footer footer;

  /** Blocks that are kept here rather than in the cache. Filled only while the file is opened. */
  private final List<Held> held = new ArrayList<>();

  private static final class Held {
    final long offset;
    final byte[] block;

    Held(long offset, byte[] block) {
      this.offset = offset;
      this.block = block;
    }
  }

  /** A file, and the checkpoint that came with its tail. */
  public record Opened(SortedFile file, Checkpoint checkpoint) {}

  private SortedFile(FileRef ref, FileBytes reader, BlockCache cache, Footer footer) {
    this.ref = ref;
    this.reader = reader;
    this.cache = cache;
    this.footer = footer;
  }

  /** Makes one read, of the end of the file. */
  public static SortedFile open(SharedStorage storage, BlockCache cache, FileRef ref) {
    FileBytes reader = new CachedEnd(storage.openFile(ref.path()), ref.path(), cache);
    try {
      if (reader.length() != ref.bytes() || reader.length() < Footer.BYTES) {
        throw new CorruptDataException(
            "it has " + reader.length() + " bytes, and was recorded with " + ref.bytes());
      }
      ByteBuffer end = reader.read(reader.length() - Footer.BYTES, Footer.BYTES);
      return new SortedFile(ref, reader, cache, Footer.decode(ByteReader.of(end)));
    } catch (CorruptDataException e) {
      throw new CorruptDataException("sorted file " + ref.path(), e);
    }
  }

  /** The file that {@code writer} has just finished. Reads nothing. */
  public static SortedFile writtenBy(
      SortedFileWriter writer, FileReader file, BlockCache cache, FileRef ref) {
    return new SortedFile(ref, new CachedEnd(file, ref.path(), cache), cache, writer.footer());
  }

  /**
   * Reads nothing but {@code end}, which {@link SortedFileWriter#tailBytes} measured, and keeps the
   * indexes and the filter in there. In a file of one section, a get then reads only its block of
   * cells.
   */
  public static Opened openHoldingTail(
      FileBytes reader, BlockCache cache, FileRef ref, ByteBuffer end) {
    long tailStart = ref.bytes() - end.remaining();
    var tail = new ReadAhead(reader, tailStart, end);
    Footer footer = Footer.decode(tail.read(new Extent(ref.bytes() - Footer.BYTES, Footer.BYTES)));
    var file = new SortedFile(ref, reader, cache, footer);
    file.hold(footer.topIndex(), tail);
    var sections = new BlockCursor(file.held.getFirst().block);
    for (StoredCell section = sections.next(); section != null; section = sections.next()) {
      if (indexOf(section).offset() >= tailStart) {
        file.hold(indexOf(section), tail);
        file.hold(filterOf(section), tail);
      }
    }
    return new Opened(file, file.readCheckpoint(tail));
  }

  private void hold(Extent extent, ReadAhead source) {
    held.add(new Held(extent.offset(), load(extent, source)));
  }

  /** Leaves what it holds to the cache. Only before any other thread has seen the file. */
  public void holdNothing() {
    held.clear();
  }

  /** What the file keeps outside the cache. */
  public long heapBytes() {
    long bytes = 0;
    for (Held one : held) {
      bytes += one.block.length;
    }
    return bytes;
  }

  public FileRef ref() {
    return ref;
  }

  /** No cell is earlier than this. */
  public Sequence oldest() {
    return footer.oldest();
  }

  /** No cell is later than this. */
  public Sequence newest() {
    return footer.newest();
  }

  public boolean hasCells() {
    return !newest().isBefore(oldest());
  }

  /** Known without reading the checkpoint. */
  public Sequence checkpointAsOf() {
    return footer.checkpointAsOf();
  }

  /** The size of the checkpoint as it is stored. */
  public int checkpointBytes() {
    return footer.retryMemory().length();
  }

  public Checkpoint readCheckpoint() {
    return readCheckpoint(new ReadAhead(reader));
  }

  private Checkpoint readCheckpoint(ReadAhead source) {
    byte[] retryMemory = load(footer.retryMemory(), source);
    return new Checkpoint(footer.checkpointAsOf(), footer.pickedTimestamp(), retryMemory);
  }

  /** False if the file certainly has nothing for the row of {@code beforeRow}. */
  public boolean mayHave(StoredCell beforeRow, ReadScope scope) {
    if (!covers(beforeRow)) {
      return false;
    }
    StoredCell section = new BlockCursor(indexes(scope).apply(footer.topIndex())).seek(beforeRow);
    return section != null
        && BloomFilter.mayContain(
            indexes(scope).apply(filterOf(section)), BloomFilter.hashOfRow(beforeRow));
  }

  /** Whether {@link #mayHave}, or the seek that may follow it, would ask storage. */
  public boolean wouldWaitForRow(StoredCell beforeRow) {
    return covers(beforeRow) && wouldWait(beforeRow, true);
  }

  /** Whether a cursor's first seek would ask storage. */
  public boolean wouldWaitAt(StoredCell key) {
    StoredCell start = StoredCell.beforeRow(ref.range().start());
    return wouldWait(key.compareTo(start) < 0 ? start : key, false);
  }

  private boolean wouldWait(StoredCell key, boolean asksFilter) {
    byte[] top = ifPresent(footer.topIndex());
    StoredCell section = top == null ? null : new BlockCursor(top).seek(key);
    if (section == null) {
      return top == null;
    }
    if (asksFilter) {
      byte[] filter = ifPresent(filterOf(section));
      if (filter == null || !BloomFilter.mayContain(filter, BloomFilter.hashOfRow(key))) {
        return filter == null;
      }
    }
    byte[] index = ifPresent(indexOf(section));
    StoredCell entry = index == null ? null : new BlockCursor(index).seek(key);
    return entry == null || ifPresent(Extent.read(entry.value())) == null;
  }

  private boolean covers(StoredCell key) {
    return ref.range().contains(key.array(), key.rowFrom(), key.rowTo());
  }

  private static Extent indexOf(StoredCell section) {
    return Extent.read(section.value());
  }

  private static Extent filterOf(StoredCell section) {
    ByteReader places = section.value();
    Extent.read(places); // the section's index
    return Extent.read(places);
  }

  /** A cursor for serving reads, which goes through the block cache. */
  public CellCursor cursor(ReadScope scope) {
    var cells = new BlockReader(ref.path(), reader, cache, scope, true);
    return new FileCursor(this, indexes(scope), cells);
  }

  /** A cursor for reading everything once, which leaves the cache to others. */
  public CellCursor uncachedCursor(ReadScope scope) {
    return new FileCursor(
        this,
        new BlockReader(ref.path(), reader, null, scope, false),
        new BlockReader(ref.path(), reader, null, scope, true));
  }

  Extent topIndex() {
    return footer.topIndex();
  }

  private Function<Extent, byte[]> indexes(ReadScope scope) {
    var stored = new BlockReader(ref.path(), reader, cache, scope, false);
    return extent -> {
      byte[] block = ifHeld(extent);
      return block != null ? block : stored.apply(extent);
    };
  }

  private byte @Nullable [] ifPresent(Extent extent) {
    byte[] block = ifHeld(extent);
    return block != null ? block : cache.getIfPresent(ref.path(), extent.offset());
  }

  private byte @Nullable [] ifHeld(Extent extent) {
    for (Held one : held) {
      if (one.offset == extent.offset()) {
        return one.block;
      }
    }
    return null;
  }

  private byte[] load(Extent extent, ReadAhead source) {
    return BlockReader.load(ref.path(), extent, source);
  }
}
