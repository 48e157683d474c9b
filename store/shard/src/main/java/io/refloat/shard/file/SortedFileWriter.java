package io.refloat.shard.file;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes cells, in order, as a sorted file. It holds one block of cells, one section's filter and
 * one block of each level of the index, whatever the size of the file and of its values.
 */
public final class SortedFileWriter {
  private static final int LONG_KEY_BYTES = 1 << 10;
  private static final int LONG_KEYS_PER_BLOCK = 16;
  private static final int FEWEST_ENTRIES_PER_INDEX = 4;

  private final Consumer<ByteBuffer> file;
  private final FileLayout layout;
  private final BlockBuilder cells = new BlockBuilder();
  private final BlockBuilder index = new BlockBuilder();

  /** The index of sections, and then each level above it. The last becomes the root. */
  private final List<BlockBuilder> levels = new ArrayList<>(List.of(new BlockBuilder()));

  private LongStream.Builder rowHashes = LongStream.builder();
  private long sectionBytes;
  private Sequence oldest = Sequence.LAST;
  private Sequence newest = Sequence.FIRST;
  private long length;
  private long tailStart;
  private @Nullable Footer footer;

  public SortedFileWriter(Consumer<ByteBuffer> file, FileLayout layout) {
    this.file = file;
    this.layout = layout;
  }

  public void add(StoredCell cell) {
    if (endsBlockBefore(cell)) {
      endBlock(cells.last().separatorBefore(cell));
      if (index.cells() == layout.blocksPerSection() || isFull(index)) {
        endSection();
      }
    }
    boolean chunked = cell.isChunked() || cell.valueBytes() > layout.chunkBytes();
    boolean beginsRow =
        chunked
            ? cells.addChunked(cell, ValueChunks.write(cell, layout.chunkBytes(), this::write))
            : cells.add(cell, cell.value());
    if (beginsRow) {
      rowHashes.add(BloomFilter.hashOfRow(cell));
    }
    sectionBytes += cell.rowTo() - cell.rowFrom() + cell.columnBytes();
    oldest = oldest.min(cell.sequence());
    newest = newest.max(cell.sequence());
  }

  /** Ends the file, and returns its length. It may have no cells. */
  public long finish(WriteHistorySnapshot checkpoint) {
    if (cells.cells() > 0) {
      endBlock(cells.last());
      endSection();
    }
    for (int level = 0; level < levels.size() - 1; level++) {
      endIndex(level);
    }
    footer =
        new Footer(
            write(levels.getLast().finish()),
            write(checkpoint.encodeBlock()),
            oldest,
            newest,
            checkpoint.asOf(),
            checkpoint.pickedTimestamp());
    file.accept(ByteBuffer.wrap(footer.encode()));
    return length + Footer.BYTES;
  }

  /** Of a finished file: the size of all that follows its last block of cells. */
  public int tailBytes() {
    return Math.toIntExact(length + Footer.BYTES - tailStart);
  }

  /** No more than this of a value is held at a time. */
  public int chunkBytes() {
    return layout.chunkBytes();
  }

  Footer footer() {
    return requireNonNull(footer, "the file is not finished");
  }

  /**
   * A block runs on to the end of its row if it can, so that a get needs just one. The index may
   * have to repeat the key of its last cell, so long keys get larger blocks.
   */
  private boolean endsBlockBefore(StoredCell next) {
    if (cells.size() < layout.blockBytes()) {
      return false;
    }
    StoredCell last = cells.last();
    int keyBytes = last.rowTo() - last.rowFrom() + last.columnBytes() - last.valueBytes();
    return (cells.size() >= 2 * layout.blockBytes() || !next.hasRowOf(last))
        && (keyBytes < LONG_KEY_BYTES || cells.size() >= LONG_KEYS_PER_BLOCK * keyBytes);
  }

  private boolean isFull(BlockBuilder entries) {
    return entries.size() >= layout.blockBytes() && entries.cells() >= FEWEST_ENTRIES_PER_INDEX;
  }

  private void endBlock(StoredCell key) {
    index.add(key, new IndexEntry.Block(write(cells.finish())).encode());
  }

  private void endSection() {
    tailStart = length;
    long[] hashes = rowHashes.build().toArray();
    byte[] filter = BloomFilter.of(hashes, layout.filterBitsPerRow(sectionBytes, hashes.length));
    addEntry(0, index.last(), new IndexEntry.Section(write(index.finish()), write(filter)));
    rowHashes = LongStream.builder();
    sectionBytes = 0;
  }

  private void addEntry(int level, StoredCell key, IndexEntry entry) {
    if (level == levels.size()) {
      levels.add(new BlockBuilder());
    } else if (isFull(levels.get(level))) {
      endIndex(level);
    }
    levels.get(level).add(key, entry.encode());
  }

  private void endIndex(int level) {
    BlockBuilder entries = levels.get(level);
    addEntry(level + 1, entries.last(), new IndexEntry.Subtree(write(entries.finish())));
  }

  private BlockHandle write(byte[] block) {
    return write(new ByteReader(block));
  }

  private BlockHandle write(ByteReader block) {
    ByteBuffer stored = BlockCodec.pack(block);
    var extent = new BlockHandle(length, stored.remaining());
    file.accept(stored);
    length = extent.end();
    return extent;
  }
}
