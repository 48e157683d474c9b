package io.refloat.storage;

import java.nio.ByteBuffer;

/** Reads ranges of an immutable file. Safe to share between threads; holds nothing to release. */
public interface FileReader {
  /** The file's size in bytes. */
  long length();

  /** For {@link SharedStorage#openFile(StoragePath, Locator)}. Asks nobody. */
  Locator locator();

  /**
   * Exactly {@code length} verified bytes from {@code offset}, in an array-backed buffer that now
   * belongs to the caller. A range outside the file is an {@link IndexOutOfBoundsException}.
   */
  ByteBuffer read(long offset, int length);
}
