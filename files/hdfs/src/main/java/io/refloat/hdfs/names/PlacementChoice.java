package io.refloat.hdfs.names;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the NameNode has more DataNodes than a block has copies. If not, every offer names the
 * same ones, and asking for more only slows the calls that can help. Thread-safe.
 */
public final class PlacementChoice {
  private static final Logger log = LoggerFactory.getLogger(PlacementChoice.class);

  private final DFSClient client;
  private volatile boolean wasEverWide;

  /** Every DataNode that the NameNode knows, if they are so few. Empty if that is not known. */
  private volatile List<DatanodeInfo> all = List.of();

  PlacementChoice(DFSClient client) {
    this.client = client;
  }

  /** Asks nobody, and says yes when in doubt. */
  public boolean exists() {
    return wasEverWide || all.isEmpty();
  }

  /** Asks the NameNode only if one of the {@code offered} is new. */
  void learnFrom(DatanodeInfo[] offered) {
    if (!all.containsAll(List.of(offered))) {
      refresh();
    }
  }

  /** A large cluster is not listed again. */
  void refresh() {
    if (wasEverWide) {
      return;
    }
    try {
      DatanodeInfo[] nodes = client.datanodeReport(DatanodeReportType.ALL);
      if (nodes.length > client.getConf().getDefaultReplication()) {
        wasEverWide = true;
      } else {
        all = List.of(nodes);
      }
    } catch (IOException e) {
      all = List.of();
      log.debug("Cannot list the DataNodes", e);
    }
  }
}
