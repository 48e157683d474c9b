package io.refloat.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

/** Objects as files. A draft that a crash has left is listed, so that it can be deleted. */
record FolderStore(Path root) implements ObjectStore {
  @Override
  public void prepare() throws IOException {
    createFolder(root);
  }

  @Override
  public Upload create(String key) throws IOException {
    return draftOf(key);
  }

  @Override
  public void putIfAbsent(String key, byte[] contents) throws IOException {
    try (Draft draft = draftOf(key)) {
      draft.write(contents, 0, contents.length);
      draft.commitIfAbsent();
    }
  }

  private Draft draftOf(String key) throws IOException {
    Path target = root.resolve(key);
    createFolder(folderOf(target));
    Path draft = ExclusiveNaming.newDraftFor(target);
    return new Draft(draft, FileChannel.open(draft, CREATE_NEW, WRITE), target, root);
  }

  @Override
  public InputStream open(String key) throws IOException {
    return Files.newInputStream(root.resolve(key));
  }

  @Override
  public OptionalLong size(String key) throws IOException {
    try {
      return OptionalLong.of(Files.size(root.resolve(key)));
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public void scan(String folder, Visitor visitor) throws IOException {
    if (Files.notExists(root)) {
      throw new BackupException(root + ": no such folder");
    }
    Files.walkFileTree(
        root.resolve(folder),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isSymbolicLink()) {
              throw new BackupException("the link " + file + " leads nowhere");
            }
            visitor.visit(root.relativize(file).toString(), attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
  }

  @Override
  public void delete(String key) throws IOException {
    Path file = root.resolve(key);
    try {
      Files.delete(file);
      sync(folderOf(file));
      if (isFolderOfOneBackup(folderOf(file))) {
        Files.delete(folderOf(file));
      }
    } catch (NoSuchFileException | DirectoryNotEmptyException _) {
      // A folder goes with its last file.
    }
  }

  @Override
  public void close() {}

  /**
   * Unlike a folder, a link could be deleted while it has files. Others may be adding to the index.
   */
  private boolean isFolderOfOneBackup(Path folder) {
    return !Files.isSymbolicLink(folder) && !folderOf(folder).equals(root);
  }

  private static void createFolder(Path folder) throws IOException {
    NodeFolders.requireOutside(folder);
    Files.createDirectories(folder);
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNull(file.getParent());
  }

  private static void sync(Path folder) throws IOException {
    try (var channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private record Draft(Path draft, FileChannel channel, Path target, Path root) implements Upload {
    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      Channels.newOutputStream(channel).write(bytes, from, length);
    }

    @Override
    public void commit() throws IOException {
      channel.force(true);
      Files.move(draft, target, ATOMIC_MOVE);
      syncFolders();
    }

    void commitIfAbsent() throws IOException {
      channel.force(true);
      new ExclusiveNaming().nameIfAbsent(draft, target);
      syncFolders();
    }

    private void syncFolders() throws IOException {
      for (Path at = target.getParent(); at != null && at.startsWith(root); at = at.getParent()) {
        sync(at);
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
      Files.deleteIfExists(draft);
    }
  }
}
