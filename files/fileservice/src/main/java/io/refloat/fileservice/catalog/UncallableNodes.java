package io.refloat.fileservice.catalog;

import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.FollowRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the file nodes that send heartbeats and yet answer no call, as behind a firewall or under a
 * wrong address. Their copies are of use to nobody. Thread-safe.
 */
final class UncallableNodes {
  static final int ROUNDS_UNTIL_VERDICT = 5;

  private final Network network;
  private final Timeouts timeouts;
  private final Map<String, NodeRecord> heard = new ConcurrentHashMap<>();
  private final Map<String, Integer> misses = new ConcurrentHashMap<>();
  private volatile boolean mostAnswer;

  UncallableNodes(Network network, Timeouts timeouts) {
    this.network = network;
    this.timeouts = timeouts;
  }

  void heard(NodeRecord node) {
    heard.put(node.name(), node);
  }

  /** Unless most nodes do answer, the fault may well be the caller's. */
  boolean contains(String name) {
    return mostAnswer && misses.getOrDefault(name, 0) >= ROUNDS_UNTIL_VERDICT;
  }

  /** Calls those that have been heard since the last round. Never blocks. */
  void beginRound() {
    List<NodeRecord> nodes =
        heard.values().stream().sorted(Comparator.comparing(NodeRecord::name)).toList();
    misses.keySet().retainAll(heard.keySet());
    heard.clear();
    mostAnswer = 2 * misses.size() < nodes.size();
    for (NodeRecord node : nodes) {
      var nothing = FollowRequest.newBuilder().setNode(node.name()).build();
      network
          .call(node.address(), CopiesGrpc.getFollowMethod(), nothing, timeouts.call())
          .whenComplete(
              (reply, _) -> {
                if (reply == null) {
                  misses.merge(node.name(), 1, Integer::sum);
                } else {
                  misses.remove(node.name());
                }
              });
    }
  }
}
