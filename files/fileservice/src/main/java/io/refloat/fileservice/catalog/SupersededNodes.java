package io.refloat.fileservice.catalog;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.FollowRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of two file nodes with one name and address is meant, as when a replaced machine
 * boots again. A process that a later one has followed is heard again only if it is the one that
 * answers at that address. So a plain restart costs no call. Thread-safe.
 */
final class SupersededNodes {
  private final Network network;
  private final Duration timeout;

  /** By name, the boot of each process that has been heard in this term. */
  private final Map<String, Set<Long>> heard = new ConcurrentHashMap<>();

  SupersededNodes(Network network, Duration timeout) {
    this.network = network;
    this.timeout = timeout;
  }

  /** Whether a heartbeat must be ignored, given the node as the catalog has it. May block. */
  boolean isSuperseded(NodeRecord sender, @Nullable NodeRecord listed) {
    if (listed == null
        || listed.boot() == sender.boot()
        || !listed.address().equals(sender.address())) {
      return false;
    }
    Set<Long> boots = heard.computeIfAbsent(sender.name(), _ -> ConcurrentHashMap.newKeySet());
    boots.add(listed.boot());
    return boots.contains(sender.boot()) && !answersAtItsAddress(sender);
  }

  /** An older build does not say which process it is. */
  private boolean answersAtItsAddress(NodeRecord node) {
    var nothing = FollowRequest.newBuilder().setNode(node.name()).build();
    return network
        .call(node.address(), CopiesGrpc.getFollowMethod(), nothing, timeout)
        .thenApply(reply -> reply.getBoot() == node.boot() || reply.getBoot() == 0)
        .exceptionally(_ -> false)
        .join();
  }
}
