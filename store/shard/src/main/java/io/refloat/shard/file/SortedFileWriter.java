package io.refloat.shard.file;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellBounds;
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

  private final Consumer<ByteBuffer> file;
  private final FileLayout layout;
  private final CellBlockBuilder cells;
  private final BlockPacker chunks;
  private final IndexBuilder index = new IndexBuilder();
  private final FileSummaryBuilder summary;

  /** The index of sections, and then each level above it. The last becomes the root. */
  private final List<IndexBuilder> levels = new ArrayList<>(List.of(new IndexBuilder()));

  private LongStream.Builder rowHashes = LongStream.builder();
  private CellBounds blockBounds = CellBounds.NONE;
  private long sectionBytes;
  private Sequence oldest = Sequence.LAST;
  private Sequence newest = Sequence.FIRST;
  private long length;
  private long tailStart;
  private @Nullable Footer footer;
  private byte @Nullable [] summaryBlock;

  public SortedFileWriter(Consumer<ByteBuffer> file, FileLayout layout) {
    this.file = file;
    this.layout = layout;
    cells = new CellBlockBuilder(layout);
    chunks = new BlockPacker(layout);
    summary = new FileSummaryBuilder(layout.blockBytes() / 4);
  }

  public void add(StoredCell cell) {
    if (cells.endsBefore(cell)) {
      endBlock(cells.last().separatorBefore(cell));
      if (index.entries() == layout.blocksPerSection() || index.isFull(layout.blockBytes())) {
        endSection();
      }
    }
    boolean chunked = cell.isChunked() || cell.valueBytes() > layout.chunkBytes();
    ByteReader places =
        chunked ? ValueChunks.write(cell, layout.chunkBytes(), it -> write(chunks.pack(it))) : null;
    if (cells.add(cell, places)) {

      rowHashes.add(BloomFilter.hashOfRow(cell));
    }
    sectionBytes += cell.rowTo() - cell.rowFrom() + cell.columnBytes();
    blockBounds = blockBounds.plus(cell);
    summary.add(cell);
    oldest = oldest.min(cell.sequence());
    newest = newest.max(cell.sequence());
  }

  /** Ends the file, and returns its length. It may have no cells. */
  public long finish(WriteHistorySnapshot checkpoint) {
    if (!cells.isEmpty()) {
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
            checkpoint.pickedTimestamp(),
            Footer.FORMAT);
    summaryBlock = summary.finish().encode();
    var _ = write(summaryBlock);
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

  byte @Nullable [] summaryBlock() {
    return summaryBlock;
  }

  Footer footer() {
    return requireNonNull(footer, "the file is not finished");
  }

  private void endBlock(StoredCell key) {
    CellBounds bounds = cells.bounds();
    index.add(key, new IndexEntry.Block(write(cells.finish())), bounds);
  }

  private void endSection() {

    tailStart = length;
    long[] hashes = rowHashes.build().toArray();
    byte[] filter = BloomFilter.of(hashes, layout.filterBitsPerRow(sectionBytes, hashes.length));
    index.finishInto(
        () -> withRoom(0), block -> new IndexEntry.Section(write(block), write(filter)));
    rowHashes = LongStream.builder();
    sectionBytes = 0;
  }

  private IndexBuilder withRoom(int level) {
    if (level == levels.size()) {
      levels.add(new IndexBuilder());
    } else if (levels.get(level).isFull(layout.blockBytes())) {
      endIndex(level);
    }
    return levels.get(level);
  }

  private void endIndex(int level) {
    levels
        .get(level)
        .finishInto(() -> withRoom(level + 1), block -> new IndexEntry.Subtree(write(block)));
  }

  private BlockHandle write(byte[] block) {
    return write(BlockCodec.pack(new ByteReader(block)));
  }

  private BlockHandle write(ByteBuffer stored) {
    var extent = new BlockHandle(length, stored.remaining());
    file.accept(stored);
    length = extent.end();
    return extent;
  }
}
