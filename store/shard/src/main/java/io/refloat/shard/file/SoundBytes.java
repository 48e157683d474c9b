package io.refloat.shard.file;

import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reads what is left of a lost file, and nothing ahead, which might be lost.
 *
 * @param onRead is told the size of each read, and may throw
 */
record SoundBytes(StoragePath path, List<FileRemains> remains, LongConsumer onRead) {
  boolean has(long from, long to) {
    return FileRemains.cover(remains, from, to);
  }

  ByteBuffer read(long offset, int count) {
    onRead.accept(count);
    return remains.getFirst().file().read(offset, count);
  }

  byte[] load(BlockHandle extent) {
    FileReader file = remains.getFirst().file();
    onRead.accept(extent.length());
    return BlockReader.load(
        path, extent, new ReadAhead(new FileBytes.Slice(file, 0, file.length())));
  }
}
