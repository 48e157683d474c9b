package io.refloat.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** Whether the place has announced that it will delete the object, or end its thaw. */
  default boolean expires(String key) throws IOException {
    return false;
  }

  /** Whether a rule of the place will put the object where it cannot be read without a thaw. */
  default boolean archives(String key) throws IOException {
    return false;
  }

  /**
   * A checksum that the place itself keeps of an object, and that changes with its contents. Empty
   * if it keeps none, or if the object is missing, {@link #expires} or is refused to readers.
   */
  default Optional<String> digest(String key) throws IOException {
    return Optional.empty();
  }

  /**
   * Tells of each key at any depth below {@code folder}, which ends in a slash, and keeps few of
   * them in memory. The visitor may delete those that it has been told of.
   */
  void scan(String folder, Visitor visitor) throws IOException;

  /** The same for a folder that is small enough to hold. */
  default Map<String, Long> list(String folder) throws IOException {
    var sizes = new HashMap<String, Long>();
    scan(folder, (key, bytes) -> sizes.merge(key, bytes, Math::max));
    return sizes;
  }

  /** The most objects that it should be asked to delete in a second. */
  default int deletionsPerSecond() {
    return Integer.MAX_VALUE;
  }

  /** Does nothing if the object is missing. */
  void delete(String key) throws IOException;

  /** The same for one to a thousand of them. If it fails, any of them may be gone. */
  default void deleteAll(List<String> keys) throws IOException {
    for (String key : keys) {
      delete(key);
    }
  }

  /** Is told of the objects in a folder. */
  interface Visitor {
    void visit(String key, long bytes) throws IOException;
  }

  /** An object that is being written, on one thread. Closing discards it unless it is committed. */
  interface Upload extends Closeable {
    void write(byte[] bytes, int from, int length) throws IOException;

    /** Makes it durable and visible, whole, in place of any with the same key. */
    void commit() throws IOException;

    /** As {@link ObjectStore#digest}, of just what has been committed. */
    default Optional<String> digest() {
      return Optional.empty();
    }
  }
}
