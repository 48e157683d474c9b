package io.refloat.shard.file;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes cells, in order, as a sorted file. It holds one section's index and filter at a time. */
public final class SortedFileWriter {
  private static final int BLOCKS_PER_SECTION = 128;
  private static final int LONG_KEY_BYTES = 1 << 10;
  private static final int LONG_KEYS_PER_BLOCK = 16;

  private final Consumer<ByteBuffer> file;
  private final int blockBytes;
  private final BlockBuilder cells = new BlockBuilder();
  private final BlockBuilder index = new BlockBuilder();
  private final BlockBuilder topIndex = new BlockBuilder();
  private LongStream.Builder rowHashes = LongStream.builder();
  private Sequence oldest = Sequence.LAST;
  private Sequence newest = Sequence.FIRST;
  private long length;
  private long tailStart;
  private @Nullable Footer footer;

  public SortedFileWriter(Consumer<ByteBuffer> file, int blockBytes) {
    this.file = file;
    this.blockBytes = blockBytes;
  }

  public void add(StoredCell cell) {
    if (cells.add(cell, cell.value())) {
      rowHashes.add(BloomFilter.hashOfRow(cell));
    }
    oldest = oldest.min(cell.sequence());
    newest = newest.max(cell.sequence());
    if (cells.size() >= blockBytes && isWorthAnIndexEntry(cell)) {
      endBlock();
      if (index.cells() == BLOCKS_PER_SECTION) {
        endSection();
      }
    }
  }

  /** Ends the file, and returns its length. It may have no cells. */
  public long finish(Checkpoint checkpoint) {
    if (cells.cells() > 0) {
      endBlock();
    }
    if (index.cells() > 0) {
      endSection();
    }
    footer =
        new Footer(
            write(topIndex.finish()),
            write(checkpoint.retryMemory()),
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

  Footer footer() {
    return requireNonNull(footer, "the file is not finished");
  }

  /**
   * The indexes repeat the key of a block's last cell, and every read holds the whole top index. So
   * long keys get larger blocks.
   */
  private boolean isWorthAnIndexEntry(StoredCell last) {
    int keyBytes = last.rowTo() - last.rowFrom() + last.columnBytes() - last.value().remaining();
    return keyBytes < LONG_KEY_BYTES || cells.size() >= LONG_KEYS_PER_BLOCK * keyBytes;
  }

  private void endBlock() {
    var place = new ByteWriter(12);
    write(cells.finish()).writeTo(place);
    index.add(cells.last(), place.reader());
  }

  private void endSection() {
    tailStart = length;
    var places = new ByteWriter(24);
    write(index.finish()).writeTo(places);
    write(BloomFilter.of(rowHashes.build().toArray())).writeTo(places);
    rowHashes = LongStream.builder();
    topIndex.add(index.last(), places.reader());
  }

  private Extent write(byte[] block) {
    ByteBuffer stored = BlockCodec.pack(block);
    var extent = new Extent(length, stored.remaining());
    file.accept(stored);
    length = extent.end();
    return extent;
  }
}
