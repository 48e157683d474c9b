package io.refloat.shard.file;

import static java.util.Objects.requireNonNull;

import io.refloat.storage.FileReader;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;

/**
 * A stored file whose last bytes are read together and then cached. The footer, the checkpoint and
 * the last index and filter lie there, and a shard that opens needs one after another.
 */
record CachedFileTail(FileReader file, StoragePath path, BlockCache cache) implements FileBytes {
  private static final int BYTES = 16 << 10;

  /** No block lies there, so it can stand for the end in the cache. */
  static final long CACHED_AS = -1;

  @Override
  public long length() {
    return file.length();
  }

  @Override
  public ByteBuffer read(long offset, int count) {
    long start = Math.max(length() - BYTES, 0);
    if (offset < start) {
      return file.read(offset, count);
    }
    byte[] end = requireNonNull(cache.get(path, CACHED_AS, () -> readFrom(start)));
    return ByteBuffer.wrap(end, (int) (offset - start), count).slice();
  }

  @Override
  public FileBytes uncached() {
    return new Slice(file, 0, length());
  }

  private byte[] readFrom(long start) {
    var bytes = new byte[(int) (length() - start)];
    file.read(start, bytes.length).get(bytes);
    return bytes;
  }
}
