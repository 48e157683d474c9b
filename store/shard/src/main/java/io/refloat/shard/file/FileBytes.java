package io.refloat.shard.file;

import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.FileReader;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The bytes of a sorted file: a whole stored file, part of one, or some memory. */
public interface FileBytes {
  long length();

  /** As {@link FileReader#read}. */
  ByteBuffer read(long offset, int count);

  /** As {@link FileReader#beginRead(long, int, Executor)}. */
  default Supplier<ByteBuffer> beginRead(long offset, int count, Executor threads) {
    return () -> read(offset, count);
  }

  /** Whether a read never waits for storage. */
  default boolean isInMemory() {
    return false;
  }

  /** Whether a small read costs as much as a large one. */
  default boolean isReadWhole() {
    return false;
  }

  /** Part of a stored file. */
  record Slice(FileReader file, long start, long length) implements FileBytes {
    public Slice {
      if (start < 0 || length < 0 || length > file.length() - start) {
        throw new CorruptDataException("it lies outside its file");
      }
    }

    @Override
    public ByteBuffer read(long offset, int count) {
      return file.read(start + Objects.checkFromIndexSize(offset, count, length), count);
    }

    @Override
    public Supplier<ByteBuffer> beginRead(long offset, int count, Executor threads) {
      return file.beginRead(
          start + Objects.checkFromIndexSize(offset, count, length), count, threads);
    }
  }
}
