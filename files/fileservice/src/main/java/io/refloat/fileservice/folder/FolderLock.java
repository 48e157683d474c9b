package io.refloat.fileservice.folder;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a data folder for one process, and tells whether its path still leads to that folder. It
 * does not once a disk has been mounted there. Thread-safe.
 */
public final class FolderLock implements AutoCloseable {
  private final Path path;
  private final FileChannel file;

  /** No other file can have this key while ours is open. */
  private final @Nullable Object key;

  /** What is found at the folder's path. */
  public enum Found {
    /** Or a disk that cannot say, which is not this class's concern. */
    THE_SAME,
    /** The folder has been emptied, or a new disk has taken its place. */
    NOTHING,
    /** A folder that some node has used, and of which we have examined nothing. */
    ANOTHER
  }

  private FolderLock(Path path, FileChannel file) throws IOException {
    this.path = path;
    this.file = file;
    this.key = keyOf(path);
  }

  /** Where the lock of a folder is. */
  public static Path in(Path folder) {
    return folder.resolve("lock");
  }

  /** Takes over {@code file}, which is {@link #in} the folder. Empty if it is locked already. */
  public static Optional<FolderLock> take(Path folder, FileChannel file) throws IOException {
    Optional<FolderLock> taken = Optional.empty();
    try {
      if (file.tryLock() != null) {
        taken = Optional.of(new FolderLock(in(folder), file));
      }
      return taken;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return taken;
    } finally {
      if (taken.isEmpty()) {
        file.close();
      }
    }
  }

  public Found look() {
    try {
      return Objects.equals(key, keyOf(path)) ? Found.THE_SAME : Found.ANOTHER;
    } catch (NoSuchFileException e) {
      return Found.NOTHING;
    } catch (IOException e) {
      return Found.THE_SAME;
    }
  }

  /** Why a process cannot go on. Its next start examines the other folder as it should. */
  public IllegalStateException replaced() {
    return new IllegalStateException(
        "another disk has been mounted at %s since this node started; start it again"
            .formatted(path.getParent()));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static @Nullable Object keyOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
