package io.refloat.fileservice.catalog;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Phaser;

/**
 * Tells every server what has changed among the file nodes. Their calls wait for news, and go on
 * only at a tick of {@link NodeLiveness}: so a rack's deaths reach each in a reply or two, and
 * those that are answered together share one proof of leadership.
 */
final class NodeChangeFeed {
  private final CatalogState state;
  private final NodeLiveness liveness;
  private final Environment environment;
  private final Phaser ticks = new Phaser(1);

  NodeChangeFeed(CatalogState state, NodeLiveness liveness, Environment environment) {
    this.state = state;
    this.liveness = liveness;
    this.environment = environment;
  }

  void tick() {
    ticks.arrive();
  }

  /** Lets every call go on, now and later. */
  void close() {
    ticks.forceTermination();
  }

  /** Returns with a tick to spare, for a caller takes a late answer for a lost leader. */
  void await(NodesRequest request, Duration wait) throws InterruptedException {
    long start = environment.nanos();
    Duration lastChance = wait.minus(NodeLiveness.TICK.multipliedBy(2));
    while (!ticks.isTerminated() && environment.since(start).compareTo(lastChance) < 0) {
      ticks.awaitAdvanceInterruptibly(ticks.getPhase());
      if (hasNewsFor(request)) {
        return;
      }
    }
  }

  NodesReply replyTo(NodesRequest request) {
    NodeTable nodes = state.nodes();
    Optional<List<NodeRecord>> changes = nodes.changedSince(request.getKnownVersion());
    var reply =
        NodesReply.newBuilder()
            .setEra(state.namespace().era())
            .setVersion(nodes.version())
            .setOnlyChanges(changes.isPresent())
            .setLogsGivenUp(state.generation(CatalogState.LOGS_GIVEN_UP))
            .addAllOverdue(liveness.overdue());
    (changes.isPresent() ? changes.get() : nodes.all())
        .forEach(node -> reply.addNodes(CatalogWire.of(node, nodes)));
    Copysets copysets = state.copysets();
    if (copysets.version() != request.getKnownCopysets()) {
      reply.setCopysets(copysets.toProto());
    }
    return reply.build();
  }

  private boolean hasNewsFor(NodesRequest request) {
    return state.nodes().version() != request.getKnownVersion()
        || state.copysets().version() != request.getKnownCopysets()
        || liveness.overdue().size() != request.getKnownOverdueCount()
        || !liveness.overdue().containsAll(request.getKnownOverdueList());
  }
}
