package io.refloat.fileservice.catalog;

import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which file nodes are alive. Heartbeats stay with the leader, and only a change of mind is logged,
 * so a new leader starts from what the last one believed.
 *
 * <p>Silence is counted in the leader's own ticks rather than in time, so that a leader that is
 * new, or has itself been paused, gives every node its full allowance.
 */
final class NodeLiveness {
  static final int TICKS_A_SECOND = 4;
  static final Duration TICK = Duration.ofMillis(1_000 / TICKS_A_SECOND);

  private static final Logger log = LoggerFactory.getLogger(NodeLiveness.class);

  private final CatalogLeadership leadership;
  private final long ticksUntilDead;

  /** Soon enough for clients to hear of it before the servers of the same rack are given up. */
  private final long ticksUntilOverdue;

  private final Map<String, Integer> silentTicks = new ConcurrentHashMap<>();
  private volatile Set<String> overdue = Set.of();

  NodeLiveness(CatalogLeadership leadership, Timeouts timeouts) {
    this.ticksUntilDead = timeouts.silence().dividedBy(TICK);
    this.ticksUntilOverdue = Math.max(ticksUntilDead * 3 / 8, 3);
    this.leadership = leadership;
  }

  /**
   * Where another node of this one's name is running. Each of two would pass for the other on an
   * empty disk. So a node that has only moved must wait until its old self is overdue.
   */
  Optional<Address> namesakeOf(NodeRecord node) {
    return Optional.ofNullable(leadership.state().nodes().named(node.name()))
        .filter(known -> known.alive() && known.boot() != node.boot())
        .filter(known -> silentTicks.getOrDefault(known.name(), 0) < ticksUntilOverdue)
        .map(NodeRecord::address)
        .filter(address -> !address.equals(node.address()));
  }

  /**
   * The future completes once the catalog has the node as it describes itself. One whose disk is
   * dead, or that cannot be called, counts as dead, so that it is waited for and replaced like any
   * other.
   */
  CompletableFuture<?> heard(NodeRecord node, boolean uncallable) {
    silentTicks.remove(node.name());
    NodeRecord before = leadership.state().nodes().named(node.name());
    NodeRecord now =
        leadership
            .state()
            .nodes()
            .withKnownRetirement(node.withAlive(!node.diskDead() && !uncallable));
    if (now.diskDead() && before != null && !before.diskDead()) {
      log.warn("File node {} at {} says that its disk is dead", node.name(), node.address());
    }
    if (uncallable && before != null && before.alive()) {
      log.warn(
          "File node {} sends heartbeats, but cannot be called at {}", node.name(), node.address());
    }
    return now.equals(before) ? CompletableFuture.completedFuture(null) : record(now);
  }

  /**
   * The nodes that had missed a heartbeat or more at the last tick, but were not taken for dead.
   */
  Set<String> overdue() {
    return overdue;
  }

  /** A leader that {@code isStarved} hears everybody late. */
  void tick(boolean isStarved) {
    int stretch = isStarved ? 2 : 1;
    var late = new ArrayList<String>();
    for (NodeRecord node : leadership.state().nodes().all()) {
      int ticks = node.alive() ? silentTicks.merge(node.name(), 1, Integer::sum) : 0;
      if (ticks >= stretch * ticksUntilOverdue) {
        late.add(node.name());
        if (ticks >= stretch * ticksUntilDead && ticks % ticksUntilDead == 0) {
          log.warn("File node {} at {} has gone silent", node.name(), node.address());
          record(node.withAlive(false));
        }
      }
    }
    overdue = new LinkedHashSet<>(late);
  }

  private CompletableFuture<?> record(NodeRecord node) {
    return leadership.submit(Command.newBuilder().setRecordNode(CatalogWire.of(node)));
  }
}
