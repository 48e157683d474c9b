package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;

/**
 * One cursor's reads from a file. While they go steadily forward, each fetches more than the last.
 */
final class ReadAhead {
  private static final int LARGEST_READ = (1 << 20) - 64;

  /** Of a file that would otherwise be built again for each read. */
  private static final int LARGEST_WHOLE_READ = (3 << 20) - 64;

  private final FileBytes file;
  private ByteBuffer buffer;
  private long start;
  private long expectedEnd;

  ReadAhead(FileBytes file) {
    this(file, 0, ByteBuffer.allocate(0));
  }

  /** With the bytes from {@code start} on already read. */
  ReadAhead(FileBytes file, long start, ByteBuffer buffer) {
    this.file = file;
    this.start = start;
    this.buffer = buffer;
  }

  /** All from the next extent up to {@code end} will be asked for. */
  void expectUpTo(long end) {
    expectedEnd = end;
  }

  ByteReader read(BlockHandle extent) {
    int bytes = bytesHeldAfter(extent);
    if (!holds(extent)) {
      buffer = file.read(extent.offset(), bytes);
      start = extent.offset();
    }
    int from = buffer.position() + (int) (extent.offset() - start);
    return ByteReader.of(buffer.slice(from, extent.length()));
  }

  /** The size of the buffer once {@code extent} has been read. */
  int bytesHeldAfter(BlockHandle extent) {
    if (extent.end() > file.length()) {
      throw new CorruptDataException("a block lies outside the file");
    }
    int held = buffer.remaining();
    if (holds(extent)) {
      return held;
    }
    // A gap is allowed for, since cached blocks, indexes and filters are passed over.
    boolean onward = extent.offset() >= start && extent.offset() < start + 2L * held;
    long ahead = Math.max(onward ? 2L * held : 0, expectedEnd - extent.offset());
    boolean whole = file.isReadWhole() && expectedEnd == file.length();
    long wanted =
        Math.max(extent.length(), Math.min(ahead, whole ? LARGEST_WHOLE_READ : LARGEST_READ));
    return (int) Math.min(wanted, file.length() - extent.offset());
  }

  private boolean holds(BlockHandle extent) {
    return extent.offset() >= start && extent.end() <= start + buffer.remaining();
  }
}
