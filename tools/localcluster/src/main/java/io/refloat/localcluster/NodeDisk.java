package io.refloat.localcluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A node's data folder, and the harm that real disks come to. The node must be dead or paused. */
public record NodeDisk(Path path) {
  /** Leaves the disk as a new one would be. */
  public void wipe() throws IOException {
    ClusterFolder.deleteTree(path);
    Files.createDirectories(path);
  }

  /** Remembers the disk as it is now, in place of what was remembered before. */
  public void save() throws IOException {
    ClusterFolder.deleteTree(saved());
    for (Path original : tree()) {
      Path copy = saved().resolve(path.relativize(original));
      Files.copy(original, copy, StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /** Puts the disk back to when it was last saved, which uses that copy up. */
  public void rollBack() throws IOException {
    if (Files.notExists(saved())) {
      throw new NoSuchFileException(saved().toString(), null, "the disk was never saved");
    }
    ClusterFolder.deleteTree(path);
    Files.move(saved(), path);
  }

  /** Leaves an empty folder in the disk's place, as its mount point would be. */
  public void unmount() throws IOException {
    Files.move(path, unmounted());
    Files.createDirectory(path);
  }

  /** Puts the disk back, also under a node that runs. What was in the mount point is gone. */
  public void mount() throws IOException {
    Path hidden = path.resolveSibling("under-the-mount");
    ClusterFolder.deleteTree(hidden);
    Files.move(path, hidden);
    Files.move(unmounted(), path);
  }

  /**
   * Damages each file with probability {@code share}, by flipping a bit, zeroing a sector's worth
   * or cutting off its end. Returns how many it damaged.
   */
  public int corrupt(double share, RandomGenerator random) throws IOException {
    int damaged = 0;
    for (Path file : tree()) {
      if (Files.isRegularFile(file) && Files.size(file) > 0 && random.nextDouble() < share) {
        damage(file, random);
        damaged++;
      }
    }
    return damaged;
  }

  /** Spares the small files, among which are those that say whose disk it is. */
  public void cutInHalf() throws IOException {
    for (Path path : tree()) {
      if (Files.isRegularFile(path) && Files.size(path) > 4_096) {
        try (var file = FileChannel.open(path, StandardOpenOption.WRITE)) {
          file.truncate(file.size() / 2);
        }
      }
    }
  }

  private static void damage(Path path, RandomGenerator random) throws IOException {
    try (var file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long at = random.nextLong(file.size());
      switch (random.nextInt(3)) {
        case 0 -> file.truncate(at);
        case 1 -> file.write(ByteBuffer.allocate((int) Math.min(512, file.size() - at)), at);
        default -> {
          var one = ByteBuffer.allocate(1);
          file.read(one, at);
          file.write(one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(8)))).rewind(), at);
        }
      }
    }
  }

  /** Folders before what is in them, and in the same order every time. */
  private List<Path> tree() throws IOException {
    try (Stream<Path> paths = Files.walk(path)) {
      return paths.sorted().toList();
    }
  }

  private Path unmounted() {
    return path.resolveSibling("unmounted");
  }

  private Path saved() {
    return path.resolveSibling("saved");
  }
}
