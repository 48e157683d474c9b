package io.refloat.backup;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;

/** Gives a name to at most one of the drafts for it, however their writers are held up. */
class ExclusiveNaming {
  private static final String DRAFT = ".draft";

  static Path newDraftFor(Path target) {
    return target.resolveSibling(target.getFileName() + "." + UUID.randomUUID() + DRAFT);
  }

  /** Does nothing if the target exists. Of two writers that race, both may have to try again. */
  final void nameIfAbsent(Path draft, Path target) throws IOException {
    try {
      link(draft, target);
    } catch (FileSystemException | UnsupportedOperationException _) {
      // It exists, or this file system has no hard links.
      if (!Files.exists(target)) {
        renameIfAbsent(draft, target);
      }
    }
  }

  void link(Path draft, Path target) throws IOException {
    Files.createLink(target, draft);
  }

  /** Replaces a target that appears during the call. */
  void rename(Path draft, Path target) throws IOException {
    Files.move(draft, target);
  }

  /** A rival has either renamed its draft before we look, or has none left to rename. */
  private void renameIfAbsent(Path draft, Path target) throws IOException {
    deleteRivalsOf(draft, target);
    try {
      if (!Files.exists(target)) {
        rename(draft, target);
      }
    } catch (NoSuchFileException e) {
      throw new IOException("another writer is storing " + target, e); // worth another try
    }
  }

  private static void deleteRivalsOf(Path draft, Path target) throws IOException {
    Path folder = Objects.requireNonNull(target.getParent());
    try (var drafts = Files.newDirectoryStream(folder, target.getFileName() + ".*" + DRAFT)) {
      for (Path other : drafts) {
        if (!other.equals(draft)) {
          Files.deleteIfExists(other);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException("cannot list " + folder, e);
    }
  }
}
