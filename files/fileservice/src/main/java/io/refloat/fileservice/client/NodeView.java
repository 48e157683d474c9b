package io.refloat.fileservice.client;

import io.refloat.fileservice.copysets.Copysets;
import io.refloat.fileservice.copysets.Topology;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The file nodes as the catalog has described them. Immutable. */
record NodeView(
    int era,
    long version,
    Map<String, FileNodeInfo> byName,
    Set<String> overdue,
    Copysets copysets,
    Topology topology) {
  /** Before the catalog has answered. */
  static final NodeView NONE =
      new NodeView(0, 0, Map.of(), Set.of(), Copysets.NONE, Topology.ONE_ZONE);

  /** In a large cluster some node is often late, and the recovery of one machine is no load. */
  private static final int NODES_FOR_EACH_OVERDUE_IN_UNREST = 50;

  /** Asks for what has changed since this view. */
  NodesRequest request(Duration wait) {
    return NodesRequest.newBuilder()
        .setKnownVersion(version)
        .setKnownCopysets(copysets.version())
        .addAllKnownOverdue(overdue)
        .setWaitMillis((int) wait.toMillis())
        .build();
  }

  /** Takes in the reply to this view's {@link #request}. */
  NodeView with(NodesReply reply) {
    Map<String, FileNodeInfo> nodes = reply.getOnlyChanges() ? byName : Map.of();
    if (reply.getNodesCount() > 0) {
      var changed = new HashMap<>(nodes);
      reply.getNodesList().forEach(node -> changed.put(node.getName(), FileNodeInfo.of(node)));
      nodes = changed;
    }
    return new NodeView(
        reply.getEra(),
        reply.getVersion(),
        nodes,
        new LinkedHashSet<>(reply.getOverdueList()),
        reply.hasCopysets() ? new Copysets(reply.getCopysets()) : copysets,
        reply.getNodesCount() > 0 ? topologyOf(nodes.values()) : topology);
  }

  private static Topology topologyOf(Collection<FileNodeInfo> all) {
    List<FileNodeInfo> nodes = all.stream().filter(node -> !node.retired()).toList();
    return Topology.of(
        nodes.stream().map(FileNodeInfo::rack),
        nodes.stream().filter(FileNodeInfo::alive).map(FileNodeInfo::rack));
  }

  /** Whether so many nodes have gone silent that their servers' recovery will keep all busy. */
  boolean showsUnrest() {
    return !overdue.isEmpty() && overdue.size() * NODES_FOR_EACH_OVERDUE_IN_UNREST >= byName.size();
  }
}
