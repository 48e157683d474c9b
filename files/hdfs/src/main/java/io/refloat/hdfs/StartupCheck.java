package io.refloat.hdfs;

import io.refloat.hdfs.log.TrialFence;
import io.refloat.hdfs.names.StoreRoot;
import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.QuotaUsage;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;

/**
 * Refuses an HDFS that would take writes and later keep shards offline: one on which this process
 * cannot fence a log, or cannot see that the disks are full. Each check is made again until it has
 * passed once, since HDFS may just be starting, or be put right. Thread-safe.
 */
final class StartupCheck {
  private final StoreRoot root;
  private final String folder;
  private final TrialFence trial;
  private final ReentrantLock fencing = new ReentrantLock();
  private boolean hasFenced;
  private volatile boolean seesFullDisks;

  StartupCheck(StoreRoot root, String folder, TrialFence trial) {
    this.root = root;
    this.folder = folder;
    this.trial = trial;
  }

  /** Asks only the NameNode. */
  void requireSightOfFullDisks() throws IOException {
    if (!seesFullDisks) {
      requireSuperuser();
      root.requirePresent();
      requireNoQuota();
      seesFullDisks = true;
    }
  }

  /** Waits as an append does while HDFS takes no writes. */
  void requireWorkingFence() throws IOException, InterruptedException {
    fencing.lockInterruptibly();
    try {
      if (!hasFenced) {
        tryFence();
        hasFenced = true;
      }
    } finally {
      fencing.unlock();
    }
  }

  private void requireSuperuser() throws IOException {
    try {
      root.tree().client().getDatanodeStorageReport(DatanodeReportType.DECOMMISSIONING);
    } catch (RemoteException e) {
      if (!AccessControlException.class.getName().equals(e.getClassName())) {
        throw e;
      }
      throw new IOException(
          "only HDFS's superuser is told when disks are full, and Refloat does not run without"
              + " knowing. Put its user in the group that dfs.permissions.superusergroup names",
          e);
    }
  }

  private void requireNoQuota() throws IOException {
    for (Path path = new Path(folder); path != null; path = path.getParent()) {
      QuotaUsage usage = root.tree().client().getNamenode().getQuotaUsage(path.toString());
      // The root always has a quota on names, which is the largest number unless it was set.
      boolean onNames = usage.getQuota() >= 0 && usage.getQuota() < Long.MAX_VALUE;
      if (onNames || usage.getSpaceQuota() >= 0 || usage.isTypeQuotaSet()) {
        throw new IOException(
            ("%s has a quota, and Refloat does not run under one, since it would fill up unseen."
                    + " Clear it with 'hdfs dfsadmin -clrSpaceQuota' or '-clrQuota'")
                .formatted(path));
      }
    }
  }

  private void tryFence() throws IOException, InterruptedException {
    try {
      trial.run();
    } catch (IOException e) {
      throw new IOException(
          "a scratch log cannot be fenced, so no dead server's could, and Refloat does not run."
              + " See docs/operating/hdfs.md on a secured HDFS. The cause: "
              + e.getMessage(),
          e);
    }
  }
}
