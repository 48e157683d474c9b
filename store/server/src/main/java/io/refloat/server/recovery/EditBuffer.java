package io.refloat.server.recovery;

import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The edits of one epoch that a splitter has found in a stretch of log. */
final class EditBuffer {
  private static final int SMALLEST_CHUNK_BYTES = 512;
  private static final int LARGEST_CHUNK_BYTES = 256 << 10;

  private static final byte[] NO_CHUNK = {};

  private final long epoch;
  private List<ByteBuffer> chunks = new ArrayList<>();
  private byte[] lastChunk = NO_CHUNK;
  private int filled;
  private long bytes;
  private long edits;
  private long editBytes;
  private long lastCounter;

  EditBuffer(long epoch) {
    this.epoch = epoch;
  }

  void add(EditScanner edit) {
    long counter = edit.counter();
    if (edits > 0 && counter != lastCounter + 1) {
      throw new CorruptDataException(
          "in the log, edit %d of epoch %d follows edit %d".formatted(counter, epoch, lastCounter));
    }
    lastCounter = counter;
    edits++;
    int length = edit.length();
    editBytes += length;
    if (length > lastChunk.length - filled) {
      beginChunk(length);
    }
    System.arraycopy(edit.array(), edit.offset(), lastChunk, filled, length);
    filled += length;
  }

  /** Chunks grow with the buffer, so that hundreds of quiet shards take little room. */
  private void beginChunk(int leastBytes) {
    endChunk();
    int usual = Math.clamp(bytes / 3, SMALLEST_CHUNK_BYTES, LARGEST_CHUNK_BYTES);
    lastChunk = new byte[Math.max(usual, leastBytes)];
    bytes += lastChunk.length;
  }

  private void endChunk() {
    if (filled > 0) {
      chunks.add(ByteBuffer.wrap(lastChunk, 0, filled));
    }
    lastChunk = NO_CHUNK;
    filled = 0;
  }

  /** Hands over the edits that are held, in chunks of whole edits, and goes on with none. */
  List<ByteBuffer> drain() {
    endChunk();
    List<ByteBuffer> drained = chunks;
    chunks = new ArrayList<>();
    bytes = 0;
    return drained;
  }

  long epoch() {
    return epoch;
  }

  /** The memory that is held now. */
  long bytes() {
    return bytes;
  }

  /** All that were kept, drained or not. */
  long edits() {
    return edits;
  }

  /** The length of all that were kept. */
  long editBytes() {
    return editBytes;
  }

  long lastCounter() {
    return lastCounter;
  }
}
