package io.refloat.shard.run;

import io.refloat.shard.file.FileBytes;
import io.refloat.storage.FileWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A file on the heap, which is read only once it has been written. Each write is an array of its
 * own, so no room is wasted and no array is large.
 */
final class MemoryFile implements FileBytes {
  private static final int BYTES_PER_PART = 32;

  private final List<byte[]> parts = new ArrayList<>();
  private long[] starts = new long[8];
  private long length;

  void write(ByteBuffer bytes) {
    var part = new byte[bytes.remaining()];
    bytes.get(part);
    if (parts.size() == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[parts.size()] = length;
    parts.add(part);
    length += part.length;
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public ByteBuffer read(long offset, int count) {
    Objects.checkFromIndexSize(offset, count, length);
    ByteBuffer out = ByteBuffer.allocate(count);
    int found = Arrays.binarySearch(starts, 0, parts.size(), offset);
    for (int at = found >= 0 ? found : -found - 2; out.hasRemaining(); at++) {
      byte[] part = parts.get(at);
      int from = (int) (offset + out.position() - starts[at]);
      out.put(part, from, Math.min(part.length - from, out.remaining()));
    }
    return out.flip();
  }

  @Override
  public boolean isInMemory() {
    return true;
  }

  void copyTo(FileWriter out) {
    parts.forEach(part -> out.write(ByteBuffer.wrap(part)));
  }

  long heapBytes() {
    return length + (long) BYTES_PER_PART * parts.size();
  }
}
