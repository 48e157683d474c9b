package io.refloat.storage.memory;

import io.refloat.storage.Locator;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A committed file. */
final class StoredFile implements Stored {
  private final StoragePath path;
  private final Locator locator;
  private byte @Nullable [] bytes;
  private boolean isLost;

  StoredFile(StoragePath path, long serial, byte[] bytes) {
    this.path = path;
    this.locator = Stored.locatorOf(path, serial);
    this.bytes = bytes;
  }

  @Override
  public Locator locator() {
    return locator;
  }

  synchronized byte[] bytes() {
    if (bytes == null) {
      throw new StorageException(StorageException.Reason.NOT_FOUND, path + " has been deleted");
    }
    return bytes;
  }

  /** Its bytes, from a copy. */
  synchronized byte[] fetch() {
    if (isLost && bytes != null) {
      throw Stored.noCopyAnswers(path);
    }
    return bytes();
  }

  @Override
  public synchronized void loseCopies(boolean hindersFence) {
    isLost = true;
  }

  synchronized void damage(UnaryOperator<byte[]> damage) {
    bytes = damage.apply(bytes().clone());
  }

  @Override
  public synchronized void delete() {
    bytes = null;
  }
}
