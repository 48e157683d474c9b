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
import java.util.function.Function;
import net.jpountz.lz4.LZ4Exception;

/** A sorted file, as far as a shard refers to it. Any number of threads may read. */
public final class SortedFile {
  private static final int LARGEST_PREFETCH_BYTES = 128 << 10;

  private final FileRef ref;
  private final FileReader reader;
  private final BlockCache cache;
  private final Footer footer;

  private SortedFile(FileRef ref, FileReader reader, BlockCache cache, Footer footer) {
    this.ref = ref;
    this.reader = reader;
    this.cache = cache;
    this.footer = footer;
  }

  /** Reads the footer and nothing else. */
  public static SortedFile open(SharedStorage storage, BlockCache cache, FileRef ref) {
    FileReader reader = storage.openFile(ref.path());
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

  public Checkpoint readCheckpoint() {
    byte[] retryMemory = load(footer.retryMemory(), new ReadAhead(reader));
    return new Checkpoint(footer.checkpointAsOf(), footer.pickedTimestamp(), retryMemory);
  }

  /** False if the file certainly has nothing for the row of {@code beforeRow}. */
  public boolean mayHave(StoredCell beforeRow) {
    if (!ref.range().contains(beforeRow.array(), beforeRow.rowFrom(), beforeRow.rowTo())) {
      return false;
    }
    StoredCell section = topIndex().seek(beforeRow);
    if (section == null) {
      return false;
    }
    ByteReader places = section.value();
    Extent.read(places); // the section's index
    byte[] filter = cached(Extent.read(places), new ReadAhead(reader));
    return BloomFilter.mayContain(filter, BloomFilter.hashOfRow(beforeRow));
  }

  /** A cursor for serving reads, which goes through the block cache. */
  public CellCursor cursor() {
    var cells = new ReadAhead(reader);
    return new FileCursor(
        this, index -> cached(index, new ReadAhead(reader)), block -> cached(block, cells));
  }

  /** Brings the block at {@code key} into the cache, unless a large value makes it too costly. */
  public void prefetch(StoredCell key) {
    Function<Extent, byte[]> alone = extent -> cached(extent, new ReadAhead(reader));
    Function<Extent, byte[]> ifSmall =
        block ->
            block.length() <= LARGEST_PREFETCH_BYTES ? alone.apply(block) : FileCursor.EMPTY_BLOCK;
    new FileCursor(this, alone, ifSmall).seek(key);
  }

  /** A cursor for reading everything once, which leaves the cache to others. */
  public CellCursor uncachedCursor() {
    var cells = new ReadAhead(reader);
    return new FileCursor(
        this, index -> load(index, new ReadAhead(reader)), block -> load(block, cells));
  }

  BlockCursor topIndex() {
    return new BlockCursor(cached(footer.topIndex(), new ReadAhead(reader)));
  }

  private byte[] cached(Extent extent, ReadAhead source) {
    return cache.get(ref.path(), extent.offset(), () -> load(extent, source));
  }

  private byte[] load(Extent extent, ReadAhead source) {
    try {
      return BlockCodec.unpack(source.read(extent));
    } catch (CorruptDataException | LZ4Exception e) {
      throw new CorruptDataException("sorted file " + ref.path() + " at " + extent.offset(), e);
    }
  }
}
