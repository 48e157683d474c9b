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
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorted files that are stored nowhere, for edits that fit neither in memory nor on full disks.
 * Only the index of such a file is kept. A read of its cells builds it again from the dead log,
 * which is slow. One server builds one at a time, and keeps the last.
 *
 * <p>A scan reads all of a shard's files by turns, so each that was kept whole would be pushed out
 * before its next read. Each keeps an equal window instead, from where it was read. Thread-safe.
 */
public final class WalBackedFiles {
  private final BlockCache cache;
  private final int blockBytes;
  private final long keptLimit;
  private final BooleanSupplier hasRoomForIndex;
  private final Lock building = new ReentrantLock(true);

  // Guarded by building.
  private @Nullable Whole latest;

  // Guarded by this. The one read longest ago comes first.
  private final LinkedHashMap<StoragePath, Window> kept = new LinkedHashMap<>();
  private long keptBytes;

  private record Whole(StoragePath name, MemoryFile bytes) {}

  private record Window(long start, ByteBuffer bytes) {
    int size() {
      return bytes.remaining();
    }
  }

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
   * @param filesOfShard how many such files its shard has, once it is open
   * @param cells writes them now
   * @param cellsAgain writes the very same later, and may block or throw a {@link StorageException}
   */
  public SortedFile make(
      StoragePath name,
      IntSupplier filesOfShard,
      KeyRange range,
      WriteHistorySnapshot checkpoint,
      Consumer<SortedFileWriter> cells,
      Consumer<SortedFileWriter> cellsAgain) {
    Built first = build(cells, checkpoint);
    long length = first.bytes.length();
    SortedFile file =
        SortedFile.openHoldingTail(
                new Recipe(name, filesOfShard, length, checkpoint, cellsAgain),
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
      if (latest == null || !latest.name.equals(recipe.name)) {
        latest = null;
        MemoryFile bytes = build(recipe.cells, recipe.checkpoint).bytes;
        if (bytes.length() != recipe.length) {
          throw new CorruptDataException(recipe.name + " is not as it was when it was first built");
        }
        latest = new Whole(recipe.name, bytes);
      }
      return latest.bytes;
    } finally {
      building.unlock();
    }
  }

  private synchronized @Nullable ByteBuffer readIfKept(StoragePath name, long offset, int count) {
    Window window = kept.get(name);
    if (window == null || offset < window.start || offset + count > window.start + window.size()) {
      return null;
    }
    kept.putLast(name, window);
    return window.bytes.slice((int) (offset - window.start), count);
  }

  private synchronized void keep(StoragePath name, Window window) {
    Window earlier = kept.putLast(name, window);
    keptBytes += window.size() - (earlier == null ? 0 : earlier.size());
    while (keptBytes > keptLimit) {
      keptBytes -= kept.pollFirstEntry().getValue().size();
    }
  }

  private final class Recipe implements FileBytes {
    final StoragePath name;
    final IntSupplier filesOfShard;
    final long length;
    final WriteHistorySnapshot checkpoint;
    final Consumer<SortedFileWriter> cells;

    Recipe(
        StoragePath name,
        IntSupplier filesOfShard,
        long length,
        WriteHistorySnapshot checkpoint,
        Consumer<SortedFileWriter> cells) {
      this.name = name;
      this.filesOfShard = filesOfShard;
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
      ByteBuffer part = readIfKept(name, offset, count);
      if (part != null) {
        return part;
      }
      MemoryFile bytes = rebuild(this);
      int share =
          Math.toIntExact(Math.min(keptLimit / Math.max(filesOfShard.getAsInt(), 1), length));
      long start = Math.min(offset, length - share);
      keep(name, new Window(start, bytes.read(start, share)));
      return bytes.read(offset, count);
    }
  }
}
