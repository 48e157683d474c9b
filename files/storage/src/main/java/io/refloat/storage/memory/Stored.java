package io.refloat.storage.memory;

import io.refloat.storage.Locator;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;

/** What a name stands for. Those who opened it keep it, and so notice that it was deleted. */
sealed interface Stored permits StoredFile, StoredLog {
  /** Tells it from everything else that has had, or will have, its name. */
  Locator locator();

  void delete();

  /** See {@link MemoryStorage#loseCopies}. */
  void loseCopies(boolean hindersFence);

  static StorageException noCopyAnswers(StoragePath path) {
    return new StorageException(
        StorageException.Reason.UNAVAILABLE, "no copy of " + path + " answers");
  }

  static Locator locatorOf(StoragePath path, long serial) {
    return Locator.issue(path, ByteBuffer.allocate(Long.BYTES).putLong(serial).array());
  }
}
