package io.refloat.hdfs;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.hdfs.names.StoreRoot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether DataNodes are away. A NameNode that has restarted knows only those that are back,
 * so this also goes by the capacity that it has seen, the store's racks, and blocks' copies. For
 * one thread.
 */
final class MissingDataNodes {
  /** Capacity that has been gone for so long was taken away on purpose. */
  private static final Duration REMEMBERED = Duration.ofDays(1);

  /** The sizes of some disks waver, so a loss of under this part does not count. */
  private static final int NEGLIGIBLE = 1024;

  /** Blocks that lack copies for so long are not waiting for a machine to restart. */
  private static final Duration COPIES_AWAITED = Duration.ofMinutes(30);

  /** A NameNode counts such blocks in the background as it leaves safe mode. */
  private static final Duration COUNTING = Duration.ofSeconds(10);

  private final StoreRoot root;
  private final Environment environment;
  private final Deadline copiesAwaited;
  private long fullCapacity;
  private Deadline forgotten;
  private @Nullable Deadline copiesCounted;
  private boolean hasSeenAllCopies;

  MissingDataNodes(StoreRoot root, Environment environment) {
    this.root = root;
    this.environment = environment;
    copiesAwaited = Deadline.after(environment, COPIES_AWAITED);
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
        || (root.isFound() && root.redundancy().missesRack(serving))
        || (root.isFound() && hasAlwaysLackedCopies());
  }

  /** The only trace of a node that left before this process and the NameNode started. */
  private boolean hasAlwaysLackedCopies() throws IOException {
    if (hasSeenAllCopies || copiesAwaited.hasPassed()) {
      return false;
    }
    DFSClient client = root.tree().client();
    if (copiesCounted == null || client.setSafeMode(SafeModeAction.SAFEMODE_GET, true)) {
      copiesCounted = Deadline.after(environment, COUNTING);
    }
    boolean lacks = client.getNamenode().getReplicatedBlockStats().getLowRedundancyBlocks() > 0;
    hasSeenAllCopies = !lacks && copiesCounted.hasPassed();
    return lacks;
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
