package io.refloat.hdfs;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_DEFAULT;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_KEY;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.StorageSpace;
import io.refloat.storage.StorageSpace.Level;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.BlockStoragePolicy;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorageReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps asking the NameNode how much room its DataNodes have for us. A DataNode takes a new block
 * only if all of it would fit, so even a small HDFS needs a reserve of gigabytes.
 */
final class HdfsSpace implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(HdfsSpace.class);
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final long LEAST_RESERVE_BYTES = 2L << 30;

  /** Nothing is acknowledged with fewer. */
  private static final int LEAST_COPIES = 2;

  /** Nobody knows here how many servers will flush, so near the reserve each keeps little. */
  private static final long UNFLUSHED_WHEN_TIGHT = 32 << 20;

  /** The list of all volumes is long. It is fetched this often, or when the sum has moved. */
  private static final Duration LIST_EVERY = Duration.ofSeconds(30);

  private static final Comparator<Room> TIGHTEST_FIRST =
      Comparator.comparingDouble(it -> (double) it.remaining / it.reserve());

  private final StoreRoot root;
  private final DFSClient client;
  private final MissingDataNodes missing;
  private final String folder;
  private final long keptByEachVolume;
  private final Environment environment;
  private final Thread thread;
  private volatile StorageSpace space = StorageSpace.AMPLE;
  private volatile long roomBytes = Long.MAX_VALUE;
  private volatile long roomWithReserveBytes = Long.MAX_VALUE;

  // Only for that thread.
  private Optional<Room> listed = Optional.empty();
  private long listedNanos;
  private Room sumWhenListed = new Room(0, 0);
  private boolean knewStoreWhenListed;
  private boolean lacksNodes;
  private double copies = LEAST_COPIES;

  /** Both count every copy. */
  record Room(long remaining, long capacity) {
    long reserve() {
      return Math.max(capacity / 256, LEAST_RESERVE_BYTES);
    }

    Room plus(Room other) {
      return new Room(remaining + other.remaining, capacity + other.capacity);
    }
  }

  HdfsSpace(StoreRoot root, String folder, Configuration configuration, Environment environment) {
    this.keptByEachVolume =
        configuration.getLongBytes(
            DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_KEY,
            DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_DEFAULT);
    this.listedNanos = environment.nanos() - LIST_EVERY.toNanos();
    this.root = root;
    this.client = root.tree().client();
    this.missing = new MissingDataNodes(root, environment);
    this.folder = folder;
    this.environment = environment;
    this.thread = environment.start("hdfs-space", this::askUntilInterrupted);
  }

  /** For files, with as many copies as they will get. */
  long roomBytes() {
    return roomBytes;
  }

  /** The same with the reserve, but for a quarter that stays for the next blocks of logs. */
  long roomWithReserveBytes() {
    return roomWithReserveBytes;
  }

  StorageSpace get() {
    return space;
  }

  /** Both count every copy. A NameNode that has heard from no DataNode yet has no capacity. */
  static StorageSpace of(long remaining, long capacity) {
    long reserve = new Room(remaining, capacity).reserve();
    if (capacity == 0 || remaining >= 2 * reserve) {
      return StorageSpace.AMPLE;
    }
    if (remaining >= reserve) {
      return new StorageSpace(Level.AVAILABLE, UNFLUSHED_WHEN_TIGHT, "");
    }
    return new StorageSpace(
        remaining >= reserve / 2 ? Level.FULL : Level.EXHAUSTED,
        UNFLUSHED_WHEN_TIGHT,
        "HDFS has less than its reserve of %,d MiB free where blocks can go"
            .formatted(reserve >> 20));
  }

  /**
   * The room under a storage policy. The NameNode does not know what a volume keeps back, and so
   * goes on choosing a full type of volume. It falls back only if that is nothing, or where the
   * type is absent, as it may be in all racks but one.
   */
  static Room usable(
      List<DatanodeStorageReport> reports,
      Set<StorageType> types,
      Set<StorageType> fallbacks,
      long keptByEachVolume) {
    var either = new HashSet<>(types);
    either.addAll(fallbacks);
    Room together = usable(reports, either, keptByEachVolume);
    return types.stream()
        .filter(type -> keptByEachVolume > 0 && !type.isTransient())
        .map(type -> usable(reports, Set.of(type), keptByEachVolume))
        .filter(room -> room.capacity > 0)
        .reduce(together, BinaryOperator.minBy(TIGHTEST_FIRST));
  }

  /**
   * The room that new blocks can use. The NameNode's sum also counts what each volume keeps back,
   * room in one rack alone, though nothing is acknowledged from one, and volumes of other types.
   */
  static Room usable(
      List<DatanodeStorageReport> reports, Set<StorageType> types, long keptByEachVolume) {
    List<DatanodeStorageReport> serving =
        reports.stream().filter(it -> MissingDataNodes.serves(it.getDatanodeInfo())).toList();
    boolean byRack =
        serving.stream().map(it -> it.getDatanodeInfo().getNetworkLocation()).distinct().count()
            >= 3;
    var places = new HashMap<String, Room>();
    for (DatanodeStorageReport report : serving) {
      DatanodeInfo node = report.getDatanodeInfo();
      for (StorageReport volume : report.getStorageReports()) {
        if (!types.contains(volume.getStorage().getStorageType())) {
          continue;
        }
        long free = volume.isFailed() ? 0 : Math.max(volume.getRemaining() - keptByEachVolume, 0);
        places.merge(
            byRack ? node.getNetworkLocation() : node.getXferAddr(),
            new Room(free, volume.getCapacity()),
            Room::plus);
      }
    }
    Room all = places.values().stream().reduce(new Room(0, 0), Room::plus);
    if (places.size() < 2) {
      return all;
    }
    // The others take up to two copies of three.
    Room roomiest = Collections.max(places.values(), Comparator.comparingLong(Room::remaining));
    var others =
        new Room(
            (all.remaining - roomiest.remaining) / 2 * 3,
            (all.capacity - roomiest.capacity) / 2 * 3);
    return Collections.min(List.of(all, others), TIGHTEST_FIRST);
  }

  /**
   * How many copies a new block gets on average. With no DataNode to spare, each takes a copy of
   * everything until it is full, and writing ends when the second roomiest is.
   */
  static double copiesAmong(List<DatanodeStorageReport> reports, int replication) {
    List<Long> rooms =
        reports.stream()
            .map(DatanodeStorageReport::getDatanodeInfo)
            .filter(MissingDataNodes::serves)
            .map(it -> Math.max(it.getRemaining(), 1))
            .sorted(Comparator.reverseOrder())
            .toList();
    if (rooms.size() > replication || rooms.size() < LEAST_COPIES) {
      return replication;
    }
    long written = rooms.get(LEAST_COPIES - 1);
    return rooms.stream().mapToDouble(it -> Math.min((double) it / written, 1)).sum();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void askUntilInterrupted() {
    try {
      while (true) {
        ask();
        environment.sleep(EVERY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void listIfDue(Room sum) throws IOException {
    Room last = listed.orElse(sum);
    long step = Math.max(last.remaining, last.reserve()) / 8;
    if (environment.since(listedNanos).compareTo(LIST_EVERY) >= 0
        || MissingDataNodes.differ(sum.capacity, sumWhenListed.capacity)
        || root.isFound() != knewStoreWhenListed
        || Math.abs(sum.remaining - sumWhenListed.remaining) > step) {
      boolean knowsStore = root.isFound();
      // Asked on both sides of the list, since a node may come or go meanwhile.
      boolean lacked = missing.areAny();
      listed = list().filter(room -> room.capacity > 0);
      lacksNodes = missing.areAny() || lacked;
      listedNanos = environment.nanos();
      sumWhenListed = sum;
      knewStoreWhenListed = knowsStore;
    }
  }

  /** Nothing unless this user may list the DataNodes, which takes HDFS's superuser. */
  private Optional<Room> list() throws IOException {
    try {
      var reports = client.getDatanodeStorageReport(DatanodeReportType.LIVE);
      copies = copiesAmong(List.of(reports), client.getConf().getDefaultReplication());
      return Optional.of(usableByFolder(List.of(reports)));
    } catch (RemoteException e) {
      if (AccessControlException.class.getName().equals(e.getClassName())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Goes by the types of volume that the folder's storage policy puts new blocks on. */
  private Room usableByFolder(List<DatanodeStorageReport> reports) throws IOException {
    try {
      BlockStoragePolicy policy = client.getStoragePolicy(folder);
      return usable(
          reports,
          Set.copyOf(List.of(policy.getStorageTypes())),
          Set.copyOf(List.of(policy.getCreationFallbacks())),
          keptByEachVolume);
    } catch (FileNotFoundException e) {
      return usable(reports, Set.of(StorageType.DEFAULT), keptByEachVolume);
    }
  }

  private long bytesAbove(Room room, long kept) {
    return room.capacity == 0
        ? Long.MAX_VALUE
        : (long) (Math.max(room.remaining - kept, 0) / copies);
  }

  private void ask() {
    try {
      FsStatus status = client.getDiskStatus();
      var sum = new Room(status.getRemaining(), status.getCapacity());
      listIfDue(sum);
      Room room = listed.orElse(sum);
      StorageSpace now = of(room.remaining, room.capacity).lackingNodes(lacksNodes);
      if (now.level() != space.level()) {
        log.warn("Shared storage is now {}", now.level());
      }
      space = now;
      roomBytes = bytesAbove(room, room.reserve());
      roomWithReserveBytes = bytesAbove(room, room.reserve() / 4);
    } catch (IOException e) {
      // The last answer stands. Callers that need the NameNode find out for themselves.
    }
  }
}
