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

  private static final byte[] NO_CHUNK = {};

  private final long epoch;
  private final long flushedThrough;
  private List<ByteBuffer> chunks = new ArrayList<>();
  private byte[] lastChunk = NO_CHUNK;
  private int filled;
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
    int length = edit.length();
    editBytes += length;
    long grown = length > lastChunk.length - filled ? beginChunk(length) : 0;
    System.arraycopy(edit.array(), edit.offset(), lastChunk, filled, length);
    filled += length;
    return grown;
  }

  /** Chunks grow with the piece, so that hundreds of quiet shards take little room. */
  private int beginChunk(int leastBytes) {
    endChunk();
    int usual = Math.clamp(bytes / 3, SMALLEST_CHUNK_BYTES, LARGEST_CHUNK_BYTES);
    lastChunk = new byte[Math.max(usual, leastBytes)];
    bytes += lastChunk.length;
    return lastChunk.length;
  }

  private void endChunk() {
    if (filled > 0) {
      chunks.add(ByteBuffer.wrap(lastChunk, 0, filled));
    }
    lastChunk = NO_CHUNK;
    filled = 0;
  }

  /** Hands over the edits that are held, in chunks of whole edits, and goes on with none. */
  public List<ByteBuffer> drain() {
    endChunk();
    List<ByteBuffer> drained = chunks;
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
