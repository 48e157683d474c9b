package io.refloat.shard.file;

import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.storage.FileWriter;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/** Writes cells, in order, as a sorted file. It holds one section's index and filter at a time. */
public final class SortedFileWriter {
  private static final int BLOCKS_PER_SECTION = 128;

  private final FileWriter file;
  private final int blockBytes;
  private final BlockBuilder cells = new BlockBuilder();
  private final BlockBuilder index = new BlockBuilder();
  private final BlockBuilder topIndex = new BlockBuilder();
  private LongStream.Builder rowHashes = LongStream.builder();
  private Sequence oldest = Sequence.LAST;
  private Sequence newest = Sequence.FIRST;
  private long length;

  /** The caller closes {@code file}. */
  public SortedFileWriter(FileWriter file, int blockBytes) {
    this.file = file;
    this.blockBytes = blockBytes;
  }

  public void add(StoredCell cell) {
    if (cells.add(cell, cell.value())) {
      rowHashes.add(BloomFilter.hashOfRow(cell));
    }
    oldest = oldest.min(cell.sequence());
    newest = newest.max(cell.sequence());
    if (cells.size() >= blockBytes) {
      endBlock();
      if (index.cells() == BLOCKS_PER_SECTION) {
        endSection();
      }
    }
  }

  /** Ends and commits the file, and returns its length. It may have no cells. */
  public long commit(Checkpoint checkpoint) {
    if (cells.cells() > 0) {
      endBlock();
    }
    if (index.cells() > 0) {
      endSection();
    }
    var footer =
        new Footer(
            write(topIndex.finish()),
            write(checkpoint.retryMemory()),
            oldest,
            newest,
            checkpoint.asOf(),
            checkpoint.pickedTimestamp());
    file.write(ByteBuffer.wrap(footer.encode()));
    file.commit();
    return length + Footer.BYTES;
  }

  private void endBlock() {
    var place = new ByteWriter(12);
    write(cells.finish()).writeTo(place);
    index.add(cells.last(), place.reader());
  }

  private void endSection() {
    var places = new ByteWriter(24);
    write(index.finish()).writeTo(places);
    write(BloomFilter.of(rowHashes.build().toArray())).writeTo(places);
    rowHashes = LongStream.builder();
    topIndex.add(index.last(), places.reader());
  }

  private Extent write(byte[] block) {
    ByteBuffer stored = BlockCodec.pack(block);
    var extent = new Extent(length, stored.remaining());
    file.write(stored);
    length = extent.end();
    return extent;
  }
}
