package io.refloat.hdfs;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.hdfs.log.HdfsCopyMap;
import io.refloat.hdfs.log.HdfsFence;
import io.refloat.hdfs.log.HdfsLogReader;
import io.refloat.hdfs.log.HdfsLogWriter;
import io.refloat.hdfs.log.LogDirectory;
import io.refloat.hdfs.log.SegmentRecovery;
import io.refloat.hdfs.log.TrialFence;
import io.refloat.hdfs.names.GenerationCounters;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.InodeLocator;
import io.refloat.hdfs.names.LeaseLimit;
import io.refloat.hdfs.names.NameListing;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.CopyMap;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client of the store in one folder of HDFS. */
public final class HdfsStorage implements SharedStorage {
  private static final Logger log = LoggerFactory.getLogger(HdfsStorage.class);
  private static final Duration TIDY_EVERY = Duration.ofHours(1);
  private static final Duration WATCH_RACKS_EVERY = Duration.ofSeconds(1);
  private static final Backoff BETWEEN_CHECKS =
      new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(1));
  private static final Duration CLOSING_TIME = Duration.ofSeconds(1);

  /** Each log has a bounded number of calls under way, and none may wait for another's. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("hdfs-", 1).factory());

  private final URI address;
  private final Environment environment;
  private final StoreRoot root;
  private final GenerationCounters counters;
  private final Set<HdfsLogWriter> writers = ConcurrentHashMap.newKeySet();
  private final HdfsSpace space;
  private final CopyMap copyMap;
  private final SegmentRecovery recovery;
  private final StartupCheck startupCheck;
  private final Thread tidier;
  private final Thread rackWatcher;
  private final LeaseWatch leases;
  private final Thread leaseWatcher;
  private volatile boolean closed;

  /**
   * Waits for nobody. It writes no log, so that its process serves nothing, until the {@link
   * StartupCheck} has passed.
   *
   * @param address is like {@code hdfs://NAMENODE:PORT/FOLDER}
   */
  public HdfsStorage(URI address, Configuration configuration, Environment environment) {
    String folder = address.getPath() == null ? "" : address.getPath().replaceFirst("/+$", "");
    if (!"hdfs".equals(address.getScheme()) || address.getHost() == null || folder.isEmpty()) {
      throw new IllegalArgumentException("'" + address + "' is not like hdfs://HOST:PORT/FOLDER");
    }
    ClientConfiguration.refuseObservers(configuration, address.getHost());
    ClientConfiguration.refuseOneCopy(configuration);
    this.address = address;
    this.environment = environment;
    HdfsTree tree =
        HdfsCall.about(
            address,
            () -> HdfsTree.of(new DFSClient(address, configuration), configuration, environment));
    this.root = new StoreRoot(tree, environment, address, folder);
    this.counters = new GenerationCounters(root);
    this.space = new HdfsSpace(root, folder, configuration, environment);
    this.copyMap = new HdfsCopyMap(root, space::get);
    this.recovery = new SegmentRecovery(root, environment, THREADS);
    this.startupCheck =
        new StartupCheck(root, folder, new TrialFence(root, recovery, environment, THREADS));
    this.leases =
        new LeaseWatch(
            new LeaseLimit(tree, address, folder),
            environment,
            () -> writers.forEach(HdfsLogWriter::close));
    this.leaseWatcher = environment.start("hdfs-leases", leases::watchUntilInterrupted);
    this.tidier = environment.start("hdfs-tidier", this::tidyUntilInterrupted);
    this.rackWatcher = environment.start("hdfs-racks", this::watchRacksUntilInterrupted);
  }

  /** So that a standby says at once what is wrong, and has nothing to check when it takes over. */
  void checkInBackground() {
    environment.start("hdfs-startup-check", this::checkUntilPassed);
  }

  @Override
  public long measureRoom() {
    return space.roomBytes();
  }

  @Override
  public long measureRoomWithReserve() {
    return space.roomWithReserveBytes();
  }

  @Override
  public StorageSpace space() {
    return space.get();
  }

  @Override
  public FileWriter createFile(StoragePath path) {
    return createFile(path, Side.ANY);
  }

  @Override
  public FileWriter createFile(StoragePath path, Side side) {
    return HdfsCall.about(path, () -> new HdfsFileWriter(root, path, side, space, environment));
  }

  @Override
  public FileReader openFile(StoragePath path) {
    return openFile(path, Locator.NONE);
  }

  @Override
  public FileReader openFile(StoragePath path, Locator locator) {
    return new HdfsFileReader(root, path, require(path, locator, false));
  }

  @Override
  public LogWriter createLog(StoragePath path) {
    return createLog(path, Side.ANY);
  }

  @Override
  public LogWriter createLog(StoragePath path, Side side) {
    HdfsCall<Optional<LogDirectory>> create =
        () -> {
          startupCheck.requireSightOfFullDisks();
          leases.requireLimitKept();
          return LogDirectory.create(root, path, false);
        };
    LogDirectory directory =
        HdfsCall.about(path, create)
            .orElseThrow(() -> new StorageException(Reason.ALREADY_EXISTS, path + " exists"));
    var writer =
        new HdfsLogWriter(
            directory, side, recovery, environment, THREADS, startupCheck::requireWorkingFence);
    writers.add(writer);
    writer.stopped().thenRun(() -> writers.remove(writer));
    return writer;
  }

  @Override
  public LogReader readLog(StoragePath path, long from) {
    return HdfsLogReader.from(fenceOf(logAt(path, Locator.NONE)), from);
  }

  @Override
  public LogReader readSpan(StoragePath path, FencedLog.Span span) {
    return HdfsLogReader.of(fenceOf(logAt(path, span.locator())), span);
  }

  @Override
  public FencedLog fenceLog(StoragePath path) {
    HdfsCall.about(
        path, () -> root.find(path).isEmpty() && LogDirectory.create(root, path, true).isPresent());
    return fenceExistingLog(path);
  }

  @Override
  public FencedLog fenceExistingLog(StoragePath path) {
    return HdfsCall.about(path, fenceOf(logAt(path, Locator.NONE))::fence);
  }

  @Override
  public List<StoragePath> list(String prefix, String after, int limit) {
    return HdfsCall.about(prefix, new NameListing(root, prefix, after, limit)::read);
  }

  @Override
  public void delete(StoragePath path) {
    Optional<HdfsFileStatus> found = HdfsCall.about(path, () -> root.find(path));
    if (found.isEmpty()) {
      return;
    }
    long inode = found.get().getFileId();
    if (found.get().isDirectory()) {
      // DataNodes learn of a deletion only later, and would go on acknowledging the writer.
      fenceOf(new LogDirectory(root, path, inode)).stopWriterUnlessDeleted();
    }
    // By inode, or a late call could delete a live log that has taken the name since.
    HdfsCall.about(path, () -> root.tree().delete(HdfsTree.pathOf(inode)));
  }

  @Override
  public long generation(String counter) {
    return HdfsCall.about(counter, () -> counters.read(counter));
  }

  @Override
  public boolean advanceGeneration(String counter, long expected) {
    return HdfsCall.about(counter, () -> counters.advance(counter, expected));
  }

  @Override
  public long clusterId() {
    return HdfsCall.about(address, root::clusterId);
  }

  @Override
  public List<String> addresses() {
    return List.of(address.toString());
  }

  @Override
  public Optional<CopyMap> copyMap() {
    return Optional.of(copyMap);
  }

  @Override
  public void probe() {
    try {
      root.requirePresent();
    } catch (IOException e) {
      throw HdfsCall.failure(address, e);
    }
  }

  @Override
  public void close() {
    closed = true;
    tidier.interrupt();
    rackWatcher.interrupt();
    leaseWatcher.interrupt();
    space.close();
    writers.forEach(HdfsLogWriter::close);
    var stopped = writers.stream().map(HdfsLogWriter::stopped).toArray(CompletableFuture[]::new);
    try {
      environment.await(CompletableFuture.allOf(stopped), CLOSING_TIME);
    } catch (ExecutionException | TimeoutException e) {
      log.debug("A log stays open until it is fenced", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    THREADS.execute(() -> IOUtils.closeStream(root.tree()));
  }

  private HdfsFence fenceOf(LogDirectory directory) {
    return new HdfsFence(directory, recovery, environment);
  }

  private LogDirectory logAt(StoragePath path, Locator locator) {
    return new LogDirectory(root, path, require(path, locator, true).getFileId());
  }

  private HdfsFileStatus require(StoragePath path, Locator locator, boolean isLog) {
    return HdfsCall.about(path, () -> root.find(path))
        .filter(found -> found.isDirectory() == isLog)
        .filter(found -> !new InodeLocator(found.getFileId()).contradicts(locator, path))
        .orElseThrow(
            () ->
                new StorageException(
                    Reason.NOT_FOUND, "no such " + (isLog ? "log: " : "file: ") + path));
  }

  private void checkUntilPassed() {
    try {
      for (int attempt = 1; !closed; attempt++) {
        try {
          startupCheck.requireSightOfFullDisks();
          startupCheck.requireWorkingFence();
          return;
        } catch (IOException | StorageException e) {
          log.warn("Cannot serve yet: {}", HdfsCall.failure(address, e).getMessage());
          environment.sleep(BETWEEN_CHECKS.after(attempt));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void watchRacksUntilInterrupted() {
    try {
      while (true) {
        environment.sleep(WATCH_RACKS_EVERY);
        try {
          root.redundancy().refresh();
        } catch (IOException e) {
          log.debug("Cannot look for new racks", e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void tidyUntilInterrupted() {
    try {
      while (true) {
        environment.sleep(TIDY_EVERY);
        try {
          root.deleteAbandoned();
        } catch (IOException e) {
          log.warn("Cannot tidy the staging directory of {}: {}", address, e.toString());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
