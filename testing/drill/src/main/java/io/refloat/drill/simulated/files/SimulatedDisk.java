package io.refloat.drill.simulated.files;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.refloat.environment.Environment;
import io.refloat.fileservice.node.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * The disk of one run of a file node. Its files are real ones, which stand for the page cache and
 * are never synced. This class keeps track of what would be durable, and makes calls take virtual
 * time. A loss of power undoes any of the unsynced pages and new names, in no particular order.
 * Renaming, truncating and deleting count as durable at once.
 */
final class SimulatedDisk implements Disk {
  /** Small enough that a seed's few megabytes are worth balancing. */
  private static final Space AMPLE = new Space(1L << 29, 1L << 30);

  private static final int PAGE_BYTES = 4 << 10;
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  private final Environment process;
  private final Durability durability;
  private final Map<FileChannel, Opened> opened = new LinkedHashMap<>();
  private Duration usualLatency;
  private Duration readLatency = Duration.ZERO;
  private Space space = AMPLE;
  private Condition condition = Condition.SOUND;

  enum Condition {
    SOUND,
    /** Every call takes some hundred times as long. */
    SLOW,
    /** No call ends. */
    STALLED,
    /** Writes stop half way, syncs fail, and every third page cannot be read. */
    FAILING,
    /** No file can be opened for writing either, as when Linux has met an error on the disk. */
    READ_ONLY,
    /** Every read, write and sync fails. */
    DEAD,
    /** No write finds room, though the disk reports plenty, as under a quota. */
    FULL
  }

  /** What outlasts a process, though not a loss of power. */
  static final class Durability {
    private final Map<Object, UnsyncedFile> files = new LinkedHashMap<>();
    private final Set<Path> newNames = new TreeSet<>();

    /** The numbers of the pages of files that cannot be read. No loss of power mends them. */
    final SetMultimap<Path, Long> badPages = LinkedHashMultimap.create();

    void losePower(RandomGenerator random) throws IOException {
      for (UnsyncedFile file : files.values()) {
        file.undoSome(random);
      }
      for (Path name : newNames) {
        if (random.nextBoolean()) {
          Files.deleteIfExists(name);
        }
      }
      writeBack();
    }

    /** Makes everything durable, as the kernel does sooner or later. */
    void writeBack() throws IOException {
      for (UnsyncedFile file : files.values()) {
        file.close();
      }
      files.clear();
      newNames.clear();
    }
  }

  /** A file is known by its inode, which a renaming keeps. */
  private record Opened(Path path, Object inode) {}

  SimulatedDisk(Environment process, Duration usualLatency, Durability durability) {
    this.process = process;
    this.usualLatency = usualLatency;
    this.durability = durability;
  }

  void set(Condition now) {
    condition = now;
  }

  /** Of a sync, on average. */
  void setLatency(Duration latency) {
    usualLatency = latency;
  }

  /** On average. */
  void setReadLatency(Duration latency) {
    readLatency = latency;
  }

  /** Changes only what the disk says of itself: no write fails for it. */
  void reportFree(long bytes) {
    space = new Space(bytes, AMPLE.totalBytes());
  }

  /** Does for a killed process what the kernel would. */
  void closeAll() throws IOException {
    for (FileChannel file : opened.keySet()) {
      file.close();
    }
    opened.clear();
  }

  @Override
  public FileChannel open(Path path, OpenOption... options) throws IOException {
    if (condition == Condition.READ_ONLY && List.of(options).contains(WRITE)) {
      throw new IOException("Read-only file system");
    }
    boolean isNew = List.of(options).contains(WRITE) && Files.notExists(path);
    FileChannel file = FileChannel.open(path, options);
    if (isNew) {
      durability.newNames.add(path.normalize());
    }
    opened.keySet().removeIf(earlier -> !earlier.isOpen());
    opened.put(file, new Opened(path.normalize(), inodeOf(path)));
    return file;
  }

  @Override
  public Space space(Path folder) {
    return space;
  }

  @Override
  public long ballastBytes() {
    return 0;
  }

  @Override
  public int read(FileChannel file, ByteBuffer into, long offset) throws IOException {
    takeTime(readLatency);
    if (condition == Condition.FAILING || !durability.badPages.isEmpty()) {
      Set<Long> bad = durability.badPages.get(Objects.requireNonNull(opened.get(file)).path);
      long end = Math.min(offset + into.remaining(), file.size());
      for (long page = offset / PAGE_BYTES; offset < end && page * PAGE_BYTES < end; page++) {
        if (bad.contains(page) || (condition == Condition.FAILING && page % 3 == 1)) {
          throw new IOException("Input/output error");
        }
      }
    }
    return file.read(into, offset);
  }

  @Override
  public int write(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    takeTime(Duration.ZERO);
    if (condition == Condition.FULL) {
      throw new IOException("No space left on device");
    }
    boolean fails = failsWrites();
    if (fails) {
      bytes.limit(bytes.limit() / 2);
    }
    Opened known = Objects.requireNonNull(opened.get(file));
    UnsyncedFile unsynced = durability.files.get(known.inode);
    // A file that has lost its name is not there after a loss of power either.
    if (unsynced == null && Files.exists(known.path) && inodeOf(known.path).equals(known.inode)) {
      unsynced = new UnsyncedFile(known.path);
      durability.files.put(known.inode, unsynced);
    }
    if (unsynced != null) {
      unsynced.beforeWrite(offset, bytes.remaining());
    }
    int written = file.write(bytes, offset);
    if (fails) {
      throw new IOException("Input/output error");
    }
    return written;
  }

  @Override
  public void sync(FileChannel file) throws IOException {
    takeTime(usualLatency);
    if (failsWrites()) {
      throw new IOException("Input/output error");
    }
    Opened known = Objects.requireNonNull(opened.get(file));
    UnsyncedFile unsynced = durability.files.remove(known.inode);
    if (unsynced != null) {
      unsynced.close();
    }
    durability.newNames.removeIf(name -> known.path.equals(name.getParent()));
  }

  private boolean failsWrites() {
    return condition == Condition.FAILING || condition == Condition.READ_ONLY;
  }

  private void takeTime(Duration usual) throws IOException {
    Duration mean = condition == Condition.SLOW ? usual.plusMillis(1).multipliedBy(100) : usual;
    try {
      if (mean.isPositive()) {
        process.sleep(
            Duration.ofNanos((long) (mean.toNanos() * process.random().nextDouble(0.5, 1.5))));
      }
      while (condition == Condition.STALLED) {
        process.sleep(LOOK_EVERY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (condition == Condition.DEAD) {
      throw new IOException("Input/output error");
    }
  }

  private static Object inodeOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
