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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;

/** Objects as files. A draft that a crash has left is listed, so that it can be deleted. */
record FolderStore(Path root) implements ObjectStore {
  @Override
  public Upload create(String key) throws IOException {
    Path target = root.resolve(key);
    Files.createDirectories(folderOf(target));
    Path draft = root.resolve(key + "." + UUID.randomUUID() + ".draft");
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
  public List<String> list(String folder) throws IOException {
    var keys = new ArrayList<String>();
    Files.walkFileTree(
        root.resolve(folder),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            keys.add(root.relativize(file).toString());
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
    return keys;
  }

  @Override
  public void delete(String key) throws IOException {
    Path file = root.resolve(key);
    try {
      Files.delete(file);
      sync(folderOf(file));
      Files.delete(folderOf(file));
    } catch (NoSuchFileException | DirectoryNotEmptyException _) {
      // A folder goes with its last file.
    }
  }

  @Override
  public void close() {}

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
