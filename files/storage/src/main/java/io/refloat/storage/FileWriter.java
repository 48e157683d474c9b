package io.refloat.storage;

import java.nio.ByteBuffer;

/** Writes one immutable file from start to end, on one thread. */
public interface FileWriter extends AutoCloseable {
  /** Adds the remaining bytes of {@code bytes}, which the caller may reuse afterwards. */
  void write(ByteBuffer bytes);

  /**
   * Makes the file durable and visible, whole. Fails with {@code ALREADY_EXISTS} if another took
   * the name first.
   *
   * @return a locator for {@link SharedStorage#openFile(StoragePath, Locator)}
   */
  Locator commit();

  /** Discards the file, unless it was committed. */
  @Override
  void close();
}
