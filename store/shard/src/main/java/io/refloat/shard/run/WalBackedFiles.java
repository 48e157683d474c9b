package io.refloat.shard.run;

import io.refloat.shard.file.BlockCache;
import io.refloat.shard.file.FileBytes;
import io.refloat.shard.file.FileLayout;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.file.SortedFileWriter;
import io.refloat.shard.file.WriteHistorySnapshot;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorted files that are stored nowhere, for edits that fit neither in memory nor on full disks.
 * Only the index of such a file is kept. A read of its cells builds it again from the dead log,
 * which is slow. One server builds one at a time, and keeps the last few. Thread-safe.
 */
public final class WalBackedFiles {
  private final BlockCache cache;
  private final int blockBytes;
  private final long keptLimit;
  private final BooleanSupplier hasRoomForIndex;
  private final Lock building = new ReentrantLock(true);

  // Guarded by this. The one read longest ago comes first.
  private final LinkedHashMap<StoragePath, MemoryFile> kept = new LinkedHashMap<>();
  private long keptBytes;

  /** An index for which there is no room is left to the cache. */
  public WalBackedFiles(
      BlockCache cache, int blockBytes, long keptLimit, BooleanSupplier hasRoomForIndex) {
    this.cache = cache;
    this.blockBytes = blockBytes;
    this.keptLimit = keptLimit;
    this.hasRoomForIndex = hasRoomForIndex;
  }

  /**
   * Builds a file for the first time, and keeps its index.
   *
   * @param name by which the cache knows it, and no other file
   * @param cells writes them now
   * @param cellsAgain writes the very same later, and may block or throw a {@link StorageException}
   */
  public SortedFile make(
      StoragePath name,
      KeyRange range,
      WriteHistorySnapshot checkpoint,
      Consumer<SortedFileWriter> cells,
      Consumer<SortedFileWriter> cellsAgain) {
    Built first = build(cells, checkpoint);
    long length = first.bytes.length();
    SortedFile file =
        SortedFile.openHoldingTail(
                new Recipe(name, length, checkpoint, cellsAgain),
                cache,
                new FileRef(name, length, range),
                first.bytes.read(length - first.tailBytes, first.tailBytes))
            .file();
    if (!hasRoomForIndex.getAsBoolean()) {
      file.holdNothing();
    }
    return file;
  }

  private record Built(MemoryFile bytes, int tailBytes) {}

  private Built build(Consumer<SortedFileWriter> cells, WriteHistorySnapshot checkpoint) {
    var bytes = new MemoryFile();
    var writer = new SortedFileWriter(bytes::write, FileLayout.small(blockBytes));
    cells.accept(writer);
    writer.finish(checkpoint);
    return new Built(bytes, writer.tailBytes());
  }

  private MemoryFile rebuild(Recipe recipe) {
    try {
      building.lockInterruptibly();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException(StorageException.Reason.UNAVAILABLE, "interrupted", e);
    }
    try {
      MemoryFile bytes = ifKept(recipe.name);
      if (bytes == null) {
        bytes = build(recipe.cells, recipe.checkpoint).bytes;
        if (bytes.length() != recipe.length) {
          throw new CorruptDataException(recipe.name + " is not as it was when it was first built");
        }
        keep(recipe.name, bytes);
      }
      return bytes;
    } finally {
      building.unlock();
    }
  }

  private synchronized @Nullable MemoryFile ifKept(StoragePath name) {
    MemoryFile bytes = kept.get(name);
    if (bytes != null) {
      kept.putLast(name, bytes);
    }
    return bytes;
  }

  private synchronized void keep(StoragePath name, MemoryFile bytes) {
    while (!kept.isEmpty() && keptBytes + bytes.heapBytes() > keptLimit) {
      keptBytes -= kept.pollFirstEntry().getValue().heapBytes();
    }
    kept.put(name, bytes);
    keptBytes += bytes.heapBytes();
  }

  private final class Recipe implements FileBytes {
    final StoragePath name;
    final long length;
    final WriteHistorySnapshot checkpoint;
    final Consumer<SortedFileWriter> cells;

    Recipe(
        StoragePath name,
        long length,
        WriteHistorySnapshot checkpoint,
        Consumer<SortedFileWriter> cells) {
      this.name = name;
      this.length = length;
      this.checkpoint = checkpoint;
      this.cells = cells;
    }

    @Override
    public long length() {
      return length;
    }

    @Override
    public boolean isReadWhole() {
      return true;
    }

    @Override
    public ByteBuffer read(long offset, int count) {
      MemoryFile bytes = ifKept(name);
      return (bytes != null ? bytes : rebuild(this)).read(offset, count);
    }
  }
}
