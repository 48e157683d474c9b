package io.refloat.hdfs.log;

import static io.refloat.hdfs.names.HdfsTree.CHUNK_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * A segment, put together from the chunks of all its copies that match HDFS's checksums. One writer
 * sent the same bytes to every copy, so such chunks never disagree. Thread-safe.
 */
final class VerifiedChunks {
  private final BitSet sound = new BitSet();
  private byte[] bytes = new byte[0];

  /**
   * The batches up to the first that is not whole.
   *
   * @param end the number after their last entry, or 0 if they have none
   * @param followed whether a later batch begins beyond it. Then it was not torn but acknowledged
   */
  record WholeBatches(ByteBuffer bytes, long end, boolean followed) {}

  synchronized void makeRoomFor(int length) {
    if (bytes.length < length) {
      bytes = Arrays.copyOf(bytes, length);
    }
  }

  /** Says whether all were sound. A part of a chunk is ignored, since no batch ends in one. */
  synchronized boolean add(int offset, ByteBuffer data, ByteBuffer checksums) {
    boolean allSound = true;
    for (int i = 0; i < data.remaining() / CHUNK_BYTES; i++) {
      ByteBuffer chunk = data.slice(data.position() + i * CHUNK_BYTES, CHUNK_BYTES);
      var crc = new CRC32C();
      crc.update(chunk.duplicate());
      int index = offset / CHUNK_BYTES + i;
      if (checksums.remaining() < Integer.BYTES || checksums.getInt() != (int) crc.getValue()) {
        allSound = false;
      } else if (!sound.get(index)) {
        chunk.get(bytes, index * CHUNK_BYTES, CHUNK_BYTES);
        sound.set(index);
      }
    }
    return allSound;
  }

  synchronized WholeBatches wholeBatches() {
    int unbroken = sound.nextClearBit(0) * CHUNK_BYTES;
    int offset = 0;
    long end = 0;
    while (hasHeaderAt(offset) && offset + LogBatch.sizeOfNext(from(offset)) <= unbroken) {
      end = Math.max(end, LogBatch.endOfNext(from(offset)));
      offset += LogBatch.sizeOfNext(from(offset));
    }
    int beyond = offset + (hasHeaderAt(offset) ? LogBatch.sizeOfNext(from(offset)) : CHUNK_BYTES);
    boolean followed =
        sound.stream().map(i -> i * CHUNK_BYTES).anyMatch(at -> at >= beyond && hasHeaderAt(at));
    return new WholeBatches(ByteBuffer.wrap(bytes, 0, offset), end, followed);
  }

  private boolean hasHeaderAt(int offset) {
    return sound.get(offset / CHUNK_BYTES) && LogBatch.isHeaderNext(from(offset));
  }

  private ByteBuffer from(int offset) {
    return ByteBuffer.wrap(bytes).position(offset);
  }
}
