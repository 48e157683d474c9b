package io.refloat.shard;

import io.refloat.storage.FileReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.util.LinkedHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of log splits that a server has lately opened. Each holds a piece of nearly every
 * orphan, so without this a recovery asks storage where a file is once for each shard and file. An
 * output's name is never used again, so an entry cannot go stale.
 */
public final class PieceFiles {
  private static final int REMEMBERED = 4_096;

  private final SharedStorage storage;
  private final LinkedHashMap<StoragePath, Slot> slots = new LinkedHashMap<>();

  public PieceFiles(SharedStorage storage) {
    this.storage = storage;
  }

  /** Those who ask at once share one call to storage. A failure is not remembered. */
  FileReader open(StoragePath path) {
    Slot slot = slotOf(path);
    slot.opening.lock();
    try {
      if (slot.file == null) {
        slot.file = storage.openFile(path);
      }
      return slot.file;
    } finally {
      slot.opening.unlock();
    }
  }

  private synchronized Slot slotOf(StoragePath path) {
    Slot slot = slots.computeIfAbsent(path, _ -> new Slot());
    if (slots.size() > REMEMBERED) {
      slots.pollFirstEntry();
    }
    return slot;
  }

  private static final class Slot {
    final ReentrantLock opening = new ReentrantLock();
    @Nullable FileReader file;
  }
}
