package io.refloat.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Immutable objects, whose keys are names joined by slashes. Every call sees what all earlier ones
 * did, from any machine. Thread-safe.
 */
public interface ObjectStore extends Closeable {
  /** Makes the place if it can. To list one that does not exist is an error. */
  default void prepare() throws IOException {}

  /** Begins an object, which nobody sees until it is committed. */
  Upload create(String key) throws IOException;

  /**
   * Stores a whole object, unless there is one with that key. Some servers ignore that condition,
   * so {@link BackupIndex#enter} tries it out.
   */
  void putIfAbsent(String key, byte[] contents) throws IOException;

  /** Fails with a {@link NoSuchFileException} only if it is certain that the object is missing. */
  InputStream open(String key) throws IOException;

  /** Empty if the object is missing. */
  OptionalLong size(String key) throws IOException;

  /** Whether the place has announced that it will delete or archive the object by itself. */
  default boolean expires(String key) throws IOException {
    return false;
  }

  /** The keys at any depth below {@code folder}, which ends in a slash, each with its size. */
  Map<String, Long> list(String folder) throws IOException;

  /** Does nothing if the object is missing. */
  void delete(String key) throws IOException;

  /** An object that is being written, on one thread. Closing discards it unless it is committed. */
  interface Upload extends Closeable {
    void write(byte[] bytes, int from, int length) throws IOException;

    /** Makes it durable and visible, whole, in place of any with the same key. */
    void commit() throws IOException;
  }
}
