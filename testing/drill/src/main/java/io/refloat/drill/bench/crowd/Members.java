package io.refloat.drill.bench.crowd;

import io.refloat.drill.storage.CatalogWatch;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.OsProcess;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodesReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The catalog's processes, seen from outside. */
final class Members implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final LocalCluster cluster;
  private final CatalogWatch watch;

  Members(LocalCluster cluster) {
    this.cluster = cluster;
    this.watch = new CatalogWatch(cluster.layout(), PATIENCE);
  }

  List<Address> addressesOnceLed() {
    watch.leader();
    return cluster.layout().catalog();
  }

  Node leader() {
    return watch.leader();
  }

  void freeze(Node member) throws InterruptedException {
    cluster.pause(List.of(member));
  }

  void wakeAll() {
    cluster.resume(cluster.layout().withRole(Role.CATALOG));
  }

  NodesReply fileNodes() {
    return watch.fileNodes();
  }

  void awaitAlive(int fileNodes) throws InterruptedException {
    watch.await(
        "to hear every file node",
        status ->
            status.getFileNodesList().stream().filter(NodeInfo::getAlive).count() == fileNodes);
  }

  /** The processor time that each has used so far. */
  Map<Node, Duration> cpuTimes() {
    var times = new HashMap<Node, Duration>();
    for (Node member : cluster.layout().withRole(Role.CATALOG)) {
      times.put(member, cluster.process(member).map(OsProcess::cpuTime).orElse(Duration.ZERO));
    }
    return times;
  }

  /** The seconds of processor time that each has used since {@code before}, the most first. */
  List<Double> cpuSince(Map<Node, Duration> before) {
    return cpuTimes().entrySet().stream()
        .map(now -> now.getValue().minus(before.get(now.getKey())).toMillis() / 1e3)
        .sorted()
        .toList()
        .reversed();
  }

  @Override
  public void close() {
    watch.close();
  }
}
