package io.refloat.storage.memory;

import io.refloat.environment.Environment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One client of a storage that lives in memory. Give each node its own with {@link #connect}, so
 * that it waits on that node's clock and has faults of its own.
 */
public final class MemoryStorage implements SharedStorage {
  private final Contents contents;
  private final long clusterId;
  private final Environment storageSide;
  private final Environment environment;
  private volatile Faults faults = Faults.NONE;

  /** A new, empty storage, for a test that has only one. */
  public MemoryStorage(Environment environment) {
    this(environment, 1);
  }

  /** A new, empty storage. Its id is given, since drawing one would shift a seeded run. */
  public MemoryStorage(Environment environment, long clusterId) {
    this(new Contents(), clusterId, environment, environment);
  }

  private MemoryStorage(
      Contents contents, long clusterId, Environment storageSide, Environment environment) {
    this.contents = contents;
    this.clusterId = clusterId;
    this.storageSide = storageSide;
    this.environment = environment;
  }

  /** Another client of the same contents, with no faults. */
  public MemoryStorage connect(Environment environment) {
    return new MemoryStorage(contents, clusterId, storageSide, environment);
  }

  /** Replaces this client's faults. */
  public void inject(Faults faults) {
    this.faults = faults;
  }

  /** Changes a file's bytes behind everyone's back, as no real storage would. */
  public void damageFile(StoragePath path, UnaryOperator<byte[]> damage) {
    contents.file(path).damage(damage);
  }

  /** Changes one entry's bytes behind everyone's back, as no real storage would. */
  public void damageEntry(StoragePath path, long entry, UnaryOperator<byte[]> damage) {
    contents.log(path).damage(entry, damage);
  }

  /** Loses a log's entries from {@code entry} on, as two old disks among its copies could. */
  public void loseEnd(StoragePath path, long entry) {
    contents.log(path).loseFrom(entry);
  }

  /**
   * Loses every copy of a file, or of what a log has so far, on nodes that are still waited for.
   * The log's writer goes on.
   *
   * @param hindersFence as it does if the writer has not sealed that part
   */
  public void loseCopies(StoragePath path, boolean hindersFence) {
    contents.stored(path).loseCopies(hindersFence);
  }

  /** Hides a file or log, as on a silent node which returns just after a salvage has looked. */
  public void loseUntilSalvaged(StoragePath path) {
    contents.takeAway(path);
  }

  /** Tells {@code listener} of each file or log that any client deletes, as that takes effect. */
  public void onDelete(Consumer<StoragePath> listener) {
    contents.onDelete(listener);
  }

  /** Makes the storage this large, for all its clients. It may be less than what it holds. */
  public void setCapacity(long bytes) {
    contents.capacity().set(bytes);
  }

  /** Has somebody else take all but {@code bytes} of the capacity, until that is set again. */
  public void leaveFree(long bytes) {
    contents.capacity().leaveFree(bytes);
  }

  /** Has it say that some of its nodes are away, or that all are back. */
  public void setLacksNodes(boolean lacks) {
    contents.capacity().setLacksNodes(lacks);
  }

  /** The size of all its files and logs. */
  public long usedBytes() {
    return contents.capacity().used();
  }

  @Override
  public long clusterId() {
    return clusterId;
  }

  @Override
  public List<String> addresses() {
    return List.of("memory:" + clusterId);
  }

  @Override
  public long measureRoom() {
    return contents.capacity().room();
  }

  @Override
  public long measureRoomWithReserve() {
    return contents.capacity().roomWithReserve();
  }

  @Override
  public StorageSpace space() {
    return contents.capacity().space();
  }

  @Override
  public FileWriter createFile(StoragePath path) {
    return new Writer(path);
  }

  @Override
  public FileReader openFile(StoragePath path) {
    return new Reader(path, carryOut(Call.OPEN_FILE, path.name(), () -> contents.file(path)));
  }

  @Override
  public FileReader openFile(StoragePath path, Locator locator) {
    return locator.contentFor(path).isEmpty()
        ? openFile(path)
        : new Reader(path, located(path, locator, contents.file(path)));
  }

  @Override
  public LogWriter createLog(StoragePath path) {
    StoredLog log = carryOut(Call.CREATE_LOG, path.name(), () -> contents.createLog(path));
    return MemoryLogWriter.start(this, environment, log);
  }

  @Override
  public LogReader readLog(StoragePath path, long from) {
    StoredLog log = carryOut(Call.READ_LOG, path.name(), () -> contents.log(path));
    return new MemoryLogReader(this, environment, log, from, Long.MAX_VALUE);
  }

  @Override
  public LogReader readSpan(StoragePath path, FencedLog.Span span) {
    StoredLog log =
        span.locator().contentFor(path).isEmpty()
            ? carryOut(Call.READ_LOG, path.name(), () -> contents.log(path))
            : located(path, span.locator(), contents.log(path));
    return new MemoryLogReader(this, environment, log, span.first(), span.end());
  }

  @Override
  public FencedLog fenceLog(StoragePath path) {
    return carryOut(Call.FENCE, path.name(), () -> contents.fence(path));
  }

  /** An entry in memory is final at once, so there is no work, and nothing that could fail. */
  @Override
  public List<FencedLog.Span> prepareFence(StoragePath path) {
    return contents.prepareFence(path);
  }

  /** From now on all clients prepare fences, as the file service does and HDFS does not. */
  public void allowPreparedFences() {
    contents.allowPreparedFences();
  }

  @Override
  public List<StoragePath> list(String prefix, String after, int limit) {
    return carryOut(Call.LIST, prefix, () -> contents.list(prefix, after, limit));
  }

  @Override
  public Set<String> silentNodes() {
    return contents.away();
  }

  @Override
  public FencedLog salvageLog(StoragePath path) {
    FencedLog left = SharedStorage.super.salvageLog(path);
    contents.bringBack(path);
    return left;
  }

  @Override
  public List<FileRemains> salvageFile(StoragePath path) {
    List<FileRemains> left = SharedStorage.super.salvageFile(path);
    contents.bringBack(path);
    return left;
  }

  @Override
  public void delete(StoragePath path) {
    perform(Call.DELETE, path.name(), () -> contents.delete(path));
  }

  @Override
  public long generation(String counter) {
    return carryOut(Call.READ_GENERATION, counter, () -> contents.generation(counter));
  }

  @Override
  public boolean advanceGeneration(String counter, long expected) {
    return carryOut(Call.ADVANCE_GENERATION, counter, () -> contents.advance(counter, expected));
  }

  @Override
  public void close() {}

  void perform(Call call, String name, Runnable effect) {
    carryOut(
        call,
        name,
        () -> {
          effect.run();
          return true;
        });
  }

  <T> T carryOut(Call call, String name, Supplier<T> effect) {
    try {
      switch (faults.fateOf(call, name)) {
        case Fate.Succeed(Duration there, Duration back) -> {
          travel(there);
          T result = effect.get();
          travel(back);
          return result;
        }
        case Fate.Refuse() -> {}
        case Fate.LoseReply() -> unheard(effect);
        case Fate.LandLate(Duration delay) -> storageSide.after(delay, () -> unheard(effect));
      }
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
    throw new StorageException(
        StorageException.Reason.UNAVAILABLE, "injected failure of " + call + " on " + name);
  }

  static StorageException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new StorageException(StorageException.Reason.UNAVAILABLE, "interrupted", cause);
  }

  private static <T extends Stored> T located(StoragePath path, Locator locator, T found) {
    if (!found.locator().equals(locator)) {
      throw new StorageException(StorageException.Reason.NOT_FOUND, path + " has been deleted");
    }
    return found;
  }

  private void travel(Duration time) throws InterruptedException {
    if (time.isPositive()) {
      environment.sleep(time);
    }
  }

  private static void unheard(Supplier<?> effect) {
    try {
      var _ = effect.get();
    } catch (StorageException _) {
      // A refusal is as lost to the caller as a success would have been.
    }
  }

  private final class Writer implements FileWriter {
    private final StoragePath path;
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private long reserveBytes;
    private boolean ended;

    Writer(StoragePath path) {
      this.path = path;
    }

    @Override
    public void useReserveFor(long bytes) {
      reserveBytes = bytes;
    }

    @Override
    public void write(ByteBuffer bytes) {
      requireOpen();
      var copy = new byte[bytes.remaining()];
      bytes.get(copy);
      written.writeBytes(copy);
    }

    @Override
    public Locator commit() {
      requireOpen();
      ended = true;
      return carryOut(
          Call.COMMIT_FILE,
          path.name(),
          () -> contents.addFile(path, written.toByteArray(), reserveBytes));
    }

    @Override
    public void close() {
      ended = true;
    }

    private void requireOpen() {
      if (ended) {
        throw new IllegalStateException(path + " has been committed or closed");
      }
    }
  }

  private final class Reader implements FileReader {
    private final StoragePath path;
    private final StoredFile file;
    private final long length;

    Reader(StoragePath path, StoredFile file) {
      this.path = path;
      this.file = file;
      this.length = file.bytes().length;
    }

    @Override
    public long length() {
      return length;
    }

    @Override
    public Locator locator() {
      return file.locator();
    }

    @Override
    public ByteBuffer read(long offset, int count) {
      int from = (int) Objects.checkFromIndexSize(offset, count, length);
      byte[] bytes = carryOut(Call.READ_FILE, path.name(), file::fetch);
      return ByteBuffer.wrap(Arrays.copyOfRange(bytes, from, from + count));
    }
  }
}
