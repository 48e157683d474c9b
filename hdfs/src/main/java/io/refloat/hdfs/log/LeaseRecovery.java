package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Closes files over their writers' heads. The NameNode has one of a file's DataNodes stop the
 * pipeline, agree on a length with the others, and report it. The file counts as closed only then:
 * until then the writer, which does not ask the NameNode, can still be acknowledged.
 */
record LeaseRecovery(HdfsTree tree, Environment environment) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final int POLLS_BETWEEN_REQUESTS = 10;
  private static final Duration FIRST_PING = Duration.ofMillis(300);

  /** Returns once all are closed. Asking again does not disturb a recovery that is under way. */
  void close(List<String> files) throws IOException, InterruptedException {
    long start = environment.nanos();
    List<String> open = files;
    for (int polls = 0; ; polls++) {
      // Longer as time goes by, so that a DataNode which is only slow is not passed over for ever.
      Duration ping = FIRST_PING.plus(environment.since(start).dividedBy(4));
      var stillOpen = new ArrayList<String>();
      for (String file : open) {
        if (!tree.client().isFileClosed(file)
            && !(polls % POLLS_BETWEEN_REQUESTS == 0 && request(file, ping))) {
          stillOpen.add(file);
        }
      }
      open = stillOpen;
      if (open.isEmpty()) {
        return;
      }
      if (environment.since(start).compareTo(PATIENCE) > 0) {
        throw new IOException("the lease of " + open.getFirst() + " has not been recovered yet");
      }
      environment.sleep(POLL);
    }
  }

  /**
   * The NameNode gives the work to the DataNode that it heard from last, and to another only after
   * thirty heartbeats. So if that one has just died, it is quicker to wait until another has been
   * heard.
   */
  private boolean request(String file, Duration ping) throws IOException {
    DFSClient client = tree.client();
    LocatedBlocks blocks = client.getLocatedBlocks(file, 0);
    LocatedBlock last = blocks.getLastLocatedBlock();
    boolean hasLeader =
        last == null
            || blocks.isLastBlockComplete()
            || Stream.<DatanodeInfo>of(last.getLocations())
                .max(Comparator.comparingLong(DatanodeInfo::getLastUpdateMonotonic))
                .filter(node -> answers(node, last, ping))
                .isPresent();
    return hasLeader && client.getNamenode().recoverLease(file, client.getClientName());
  }

  private boolean answers(DatanodeInfo node, LocatedBlock block, Duration timeout) {
    try {
      ClientDatanodeProtocol proxy =
          DFSUtilClient.createClientDatanodeProtocolProxy(
              node,
              tree.configuration(),
              (int) timeout.toMillis(),
              tree.client().getConf().isConnectToDnViaHostname(),
              block);
      try {
        proxy.getReplicaVisibleLength(block.getBlock());
        return true;
      } finally {
        RPC.stopProxy(proxy);
      }
    } catch (IOException e) {
      return e instanceof RemoteException;
    }
  }
}
