package io.refloat.server.recovery;

import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The unflushed edits of one epoch that a split has found and not yet handed on. */
public final class PieceBuffer {
  private static final int SMALLEST_CHUNK_BYTES = 512;
  private static final int LARGEST_CHUNK_BYTES = 256 << 10;

  private final long epoch;
  private final long flushedThrough;
  private List<ByteBuffer> chunks = new ArrayList<>();
  private long bytes;
  private long edits;
  private long editBytes;
  private long lastCounter;

  public PieceBuffer(long epoch, long flushedThrough) {
    this.epoch = epoch;
    this.flushedThrough = flushedThrough;
  }

  /** Keeps the edit unless it was flushed, and returns how much more memory that took. */
  public long offer(EditScanner edit) {
    long counter = edit.counter();
    if (counter <= flushedThrough) {
      return 0;
    }
    if (edits > 0 && counter != lastCounter + 1) {
      throw new CorruptDataException(
          "in the log, edit %d of epoch %d follows edit %d".formatted(counter, epoch, lastCounter));
    }
    lastCounter = counter;
    edits++;
    editBytes += edit.length();
    long before = bytes;
    if (chunks.isEmpty() || chunks.getLast().remaining() < edit.length()) {
      // Chunks grow with the piece, so that hundreds of quiet shards take little room.
      int usual = Math.clamp(bytes / 4, SMALLEST_CHUNK_BYTES, LARGEST_CHUNK_BYTES);
      chunks.add(ByteBuffer.allocate(Math.max(usual, edit.length())));
      bytes += chunks.getLast().capacity();
    }
    chunks.getLast().put(edit.array(), edit.offset(), edit.length());
    return bytes - before;
  }

  /** Hands over the edits that are held, and goes on with none. */
  public List<ByteBuffer> drain() {
    List<ByteBuffer> drained = chunks;
    drained.forEach(ByteBuffer::flip);
    chunks = new ArrayList<>();
    bytes = 0;
    return drained;
  }

  public long epoch() {
    return epoch;
  }

  /** The memory that is held now. */
  public long bytes() {
    return bytes;
  }

  /** All that were kept, drained or not. */
  public long edits() {
    return edits;
  }

  /** The length of all that were kept. */
  public long editBytes() {
    return editBytes;
  }

  public long lastCounter() {
    return lastCounter;
  }
}
