package io.refloat.hdfs;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.hdfs.names.StoreRoot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;

/**
 * Tells whether DataNodes are away. A NameNode that has restarted knows only those that are back,
 * so this also goes by the capacity that it has seen, and the store's racks. For one thread.
 */
final class MissingDataNodes {
  /** Capacity that has been gone for so long was taken away on purpose. */
  private static final Duration REMEMBERED = Duration.ofDays(1);

  /** The sizes of some disks waver, so a loss of under this part does not count. */
  private static final int NEGLIGIBLE = 1024;

  private final StoreRoot root;
  private final Environment environment;
  private long fullCapacity;
  private Deadline forgotten;

  MissingDataNodes(StoreRoot root, Environment environment) {
    this.root = root;
    this.environment = environment;
    forgotten = Deadline.after(environment, REMEMBERED);
  }

  boolean areAny() throws IOException {
    List<DatanodeInfo> known =
        root.tree().dataNodes(DatanodeReportType.ALL).stream()
            .filter(it -> !it.isDecommissioned())
            .toList();
    List<DatanodeInfo> serving = known.stream().filter(MissingDataNodes::serves).toList();
    return hasShrunk(serving.stream().mapToLong(DatanodeInfo::getCapacity).sum())
        || serving.size() < known.size()
        || (root.isFound() && root.redundancy().missesRack(serving));
  }

  /** One that is dead, or has yet to report, has no capacity. */
  static boolean serves(DatanodeInfo node) {
    return node.isInService() && node.getCapacity() > 0;
  }

  static boolean differ(long capacity, long earlier) {
    return Math.abs(capacity - earlier) > earlier / NEGLIGIBLE;
  }

  private boolean hasShrunk(long capacity) {
    if (capacity < fullCapacity && differ(capacity, fullCapacity) && !forgotten.hasPassed()) {
      return true;
    }
    fullCapacity = capacity;
    forgotten = Deadline.after(environment, REMEMBERED);
    return false;
  }
}
