package io.refloat.hdfs.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.net.NetworkTopology;

/**
 * Which sets of DataNodes are enough to hold what is acknowledged: two, and in two racks if the
 * cluster has three. HDFS is content with one. The racks are recorded in the store, because a
 * NameNode that has restarted knows only those that are back. Thread-safe.
 */
public final class Redundancy {
  /** With fewer, the loss of one rack would stop all writes. */
  private static final int RACKS_TO_INSIST = 3;

  private final StoreRoot root;

  /** As recorded in the store. */
  private final Set<String> racks = ConcurrentHashMap.newKeySet();

  private volatile boolean inUse;

  Redundancy(StoreRoot root) {
    this.root = root;
  }

  /** Learns from {@code nodes}, and fails unless they are enough. */
  public void require(List<DatanodeInfo> nodes) throws IOException {
    if (!inUse) {
      lookForRacks();
      inUse = true;
    }
    record(nodes);
    if (!isEnough(nodes)) {
      throw new IOException(
          "only the DataNodes %s, in %d racks, took the bytes; %s names %d racks"
              .formatted(nodes, racksOf(nodes), root.racks(), racks.size()));
    }
  }

  /** Asks nobody. */
  public boolean isEnough(List<DatanodeInfo> nodes) {
    return nodes.size() >= 2 && (racks.size() < RACKS_TO_INSIST || racksOf(nodes) >= 2);
  }

  /** Whether other DataNodes might hold more copies, or hold them in more than one rack. */
  public boolean couldBeBetter(List<DatanodeInfo> nodes) {
    return nodes.size() < replication() || (racksOf(nodes) == 1 && racks.size() > 1);
  }

  /** A second rack counts for more than another copy. */
  public static boolean isBetter(List<DatanodeInfo> these, List<DatanodeInfo> those) {
    int byRacks = Long.compare(Math.min(2, racksOf(these)), Math.min(2, racksOf(those)));
    return byRacks == 0 ? these.size() > those.size() : byRacks > 0;
  }

  /** Notices racks that have joined, if this client writes and more racks would change the rule. */
  public void refresh() throws IOException {
    if (inUse && racks.size() < RACKS_TO_INSIST) {
      lookForRacks();
    }
  }

  /** Whether a rack that the store has recorded has none of these. */
  public boolean missesRack(List<DatanodeInfo> nodes) throws IOException {
    readRacks();
    return !nodes.stream().map(Redundancy::entryOf).toList().containsAll(racks);
  }

  private static String entryOf(DatanodeInfo node) {
    return URLEncoder.encode(rackOf(node), UTF_8);
  }

  private void readRacks() throws IOException {
    for (HdfsFileStatus entry : root.tree().list(root.racks()).orElse(List.of())) {
      racks.add(entry.getLocalName());
    }
  }

  private void lookForRacks() throws IOException {
    readRacks();
    if (racks.size() < RACKS_TO_INSIST) {
      record(root.tree().dataNodes(DatanodeReportType.ALL));
    }
  }

  private void record(List<DatanodeInfo> nodes) throws IOException {
    for (DatanodeInfo node : nodes) {
      String rack = entryOf(node);
      // The NameNode also gives the default to DataNodes that it has never heard from.
      if (racks.size() < RACKS_TO_INSIST
          && !racks.contains(rack)
          && !rackOf(node).equals(NetworkTopology.DEFAULT_RACK)) {
        root.tree().mkdir(root.racks());
        root.tree().mkdir(root.racks() + "/" + rack);
        racks.add(rack);
      }
    }
  }

  private int replication() {
    return root.tree().client().getConf().getDefaultReplication();
  }

  static long racksOf(List<DatanodeInfo> nodes) {
    return nodes.stream().map(Redundancy::rackOf).distinct().count();
  }

  private static String rackOf(DatanodeInfo node) {
    return Objects.requireNonNullElse(node.getNetworkLocation(), NetworkTopology.DEFAULT_RACK);
  }
}
