package io.refloat.hdfs.names;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * One store's folder in HDFS. Thread-safe.
 *
 * <pre>
 * leases-never-expire            empty. See {@link LeaseLimit}
 * cluster/format-NUMBER          empty. Format 1 had no such entry, and refuses a store with one
 * cluster/ID/names/BUCKET/NAME   a file, or the directory of a log
 * cluster/ID/counters/NAME/VALUE
 * cluster/ID/racks/RACK          the first few racks that were seen
 * cluster/ID/staging/            what is being made, and will be renamed to its place
 * </pre>
 *
 * Every path holds the cluster's id, so a client never takes an emptied HDFS for its own.
 */
public final class StoreRoot {
  /** A directory holds a million entries, unless the NameNode is told otherwise. */
  static final int BUCKETS = 16;

  /** It stays at later cluster versions, which coordinators record and tell their servers. */
  private static final String FORMAT = "5";

  /** That of {@link ClusterVersion#OLDEST_STORED}, whose build refuses any other. */
  private static final String OLDEST_FORMAT = "4";

  private static final String FORMAT_PREFIX = "format-";

  /** Deleting what is still being made would only make its commit fail. */
  private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

  private final HdfsTree tree;
  private final Environment environment;
  private final String folder;
  private final LeaseLimit leaseLimit;
  private final Redundancy redundancy = new Redundancy(this);
  private volatile long clusterId;

  public StoreRoot(HdfsTree tree, Environment environment, URI address, String folder) {
    this.tree = tree;
    this.environment = environment;
    this.folder = folder;
    this.leaseLimit = new LeaseLimit(tree, address, folder);
  }

  public HdfsTree tree() {
    return tree;
  }

  public Redundancy redundancy() {
    return redundancy;
  }

  /** Asks the NameNode the first time, and makes the store if there is none. */
  public long clusterId() throws IOException {
    if (clusterId == 0) {
      long found = findOrFound();
      synchronized (this) {
        clusterId = clusterId == 0 ? found : clusterId;
      }
    }
    return clusterId;
  }

  /** Whether {@link #clusterId} has been learnt, so that asking for it makes no store. */
  public boolean isFound() {
    return clusterId != 0;
  }

  /** What has this name, if anything does. */
  public Optional<HdfsFileStatus> find(StoragePath name) throws IOException {
    Optional<HdfsFileStatus> found = tree.stat(pathOf(name));
    if (found.isEmpty()) {
      requirePresent();
    }
    return found;
  }

  /** A new name in the staging directory. */
  public String stagingPath() throws IOException {
    return home() + "/staging/" + UUID.randomUUID();
  }

  /** Gives {@code name} to what was staged, or deletes that and returns false if it is taken. */
  public boolean publish(String staged, StoragePath name) throws IOException {
    return publish(staged, pathOf(name));
  }

  boolean publish(String staged, String path) throws IOException {
    return switch (tree.rename(staged, path)) {
      case DONE -> true;
      case MISSING -> throw new IOException(staged + " has gone");
      case TAKEN -> {
        tree.delete(staged);
        yield false;
      }
    };
  }

  /** Deletes what writers that died have left in the staging directory. */
  public void deleteAbandoned() throws IOException {
    String staging = home() + "/staging";
    long before = environment.wallMicros() / 1_000 - ABANDONED_AFTER.toMillis();
    for (HdfsFileStatus entry : tree.list(staging).orElse(List.of())) {
      if (entry.getModificationTime() < before) {
        tree.delete(staging + "/" + entry.getLocalName());
      }
    }
  }

  /** For a caller that found nothing where {@code name} was: that is certain only in our store. */
  public StorageException notFound(StoragePath name) throws IOException {
    requirePresent();
    return new StorageException(Reason.NOT_FOUND, name + " does not exist");
  }

  /** Fails unless the NameNode answers, and has this store. */
  public void requirePresent() throws IOException {
    if (tree.stat(home()).isEmpty()) {
      throw new IOException(home() + " has gone: this is not the HDFS that the cluster began on");
    }
  }

  String bucket(int number) throws IOException {
    return home() + "/names/" + number;
  }

  String racks() throws IOException {
    return home() + "/racks";
  }

  String counter(String name) throws IOException {
    return home() + "/counters/" + encode(new StoragePath(name).name());
  }

  /** Takes the slashes out, and keeps the order of names: each of "-./" becomes the one before. */
  static String encode(String name) {
    return name.replace('-', ',').replace('.', '-').replace('/', '.');
  }

  static String decode(String entry) {
    return entry.replace('.', '/').replace('-', '.').replace(',', '-');
  }

  private String pathOf(StoragePath name) throws IOException {
    return bucket(Math.floorMod(name.name().hashCode(), BUCKETS)) + "/" + encode(name.name());
  }

  private String home() throws IOException {
    return folder + "/cluster/" + Long.toHexString(clusterId());
  }

  private long findOrFound() throws IOException {
    leaseLimit.require();
    String cluster = folder + "/cluster";
    if (tree.stat(cluster).isEmpty()) {
      found(cluster);
    }
    List<HdfsFileStatus> entries = tree.list(cluster).orElse(List.of());
    List<HdfsFileStatus> homes =
        entries.stream().filter(it -> !it.getLocalName().startsWith(FORMAT_PREFIX)).toList();
    if (homes.size() != 1 || !homes.getFirst().getLocalName().matches("[0-9a-f]{1,16}")) {
      throw new IOException(cluster + " must hold one directory, named for the cluster's id");
    }
    takeOurFormat(cluster, entries);
    if (homes.getFirst().isEncrypted()) {
      throw new IOException(folder + " is in an encryption zone, and Refloat would not encrypt");
    }
    String id = homes.getFirst().getLocalName();
    if (!tree.syncEditLog(cluster + "/" + id)) {
      throw new IOException(cluster + " has changed");
    }
    return Long.parseUnsignedLong(id, 16);
  }

  private void takeOurFormat(String cluster, List<HdfsFileStatus> entries) throws IOException {
    String format =
        entries.stream()
            .map(HdfsFileStatus::getLocalName)
            .filter(name -> name.startsWith(FORMAT_PREFIX))
            .map(name -> name.substring(FORMAT_PREFIX.length()))
            .findFirst()
            .orElse("1");
    if (format.equals(OLDEST_FORMAT)) {
      // It fails only if another node has been quicker.
      var _ =
          tree.rename(
              cluster + "/" + FORMAT_PREFIX + format, cluster + "/" + FORMAT_PREFIX + FORMAT);
    } else if (!format.equals(FORMAT)) {
      throw new IOException(
          "the store %s has format %s, and this version of Refloat reads only formats %s and %s"
              .formatted(folder, format, OLDEST_FORMAT, FORMAT));
    }
  }

  /** Of several clients that do this at once, one's rename succeeds. */
  private void found(String cluster) throws IOException {
    String id = Long.toHexString(environment.random().nextLong(1, Long.MAX_VALUE));
    String staged = folder + "/new-" + id;
    String home = staged + "/" + id;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      tree.client().mkdirs(home + "/names/" + bucket, null, true);
    }
    tree.mkdir(home + "/counters");
    tree.mkdir(home + "/staging");
    tree.mkdir(staged + "/" + FORMAT_PREFIX + FORMAT);
    publish(staged, cluster);
  }
}
