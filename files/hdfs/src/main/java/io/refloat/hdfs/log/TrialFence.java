package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.Side;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Finds out whether this process can fence a log, by fencing one of its own while that is open. The
 * log stays in the staging directory, so it has no name in the store.
 */
public record TrialFence(
    StoreRoot root, SegmentRecovery recovery, Environment environment, Executor threads) {
  /** Fails as a real fence would. */
  public void run() throws IOException, InterruptedException {
    LogDirectory scratch =
        LogDirectory.stage(root, root.stagingPath(), new StoragePath("scratch"), false);
    var chain = new HdfsSegmentChain(scratch, Side.ANY, recovery, environment, threads, () -> {});
    try {
      chain.persist(new LogBatch(0, List.of(new byte[0])).encode(), 0);
      SegmentFile written = scratch.list().segments().getLast();
      if (new DataNodeIncarnations(root.tree()).recordedFor(written).isEmpty()) {
        throw new IOException(
            "no DataNode tells at /jmx on its web port when it started, which a fence must know"
                + " where only one copy is left");
      }
      if (new HdfsFence(scratch, recovery, environment).fence().end() != 1) {
        throw new IOException("the fence did not find the entry that was written");
      }
      // A fence needs such calls only once DataNodes have restarted.
      recovery.requireOfAny(written, SegmentCopy::stopAsDataNode);
    } finally {
      threads.execute(chain::close);
      root.tree().delete(HdfsTree.pathOf(scratch.inode()));
    }
  }
}
