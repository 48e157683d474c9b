package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.segment.SegmentId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Deletes the copies of dropped segments promptly. It tries once, and forgets what it has no room
 * for: the next inventory finds whatever is left.
 */
final class CopyDeleter {
  private static final int MAX_WAITING = 100_000;
  private static final int IN_A_ROUND = 2_000;

  private final CatalogState state;
  private final NodeCalls nodes;
  private final BlockingQueue<StoredSegment> waiting = new LinkedBlockingQueue<>(MAX_WAITING);

  CopyDeleter(CatalogState state, NodeCalls nodes) {
    this.state = state;
    this.nodes = nodes;
  }

  void add(StoredSegment dropped) {
    waiting.offer(dropped);
  }

  void deleteSome() {
    var round = new ArrayList<StoredSegment>();
    waiting.drainTo(round, IN_A_ROUND);
    var byNode = new LinkedHashMap<NodeRecord, List<SegmentId>>();
    for (StoredSegment segment : round) {
      for (String name : segment.nodes()) {
        NodeRecord node = state.nodes().named(name);
        if (node != null && node.alive() && !state.unheard().contains(segment.id(), name)) {
          byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(segment.id());
        }
      }
    }
    var calls = new ArrayList<CompletableFuture<?>>();
    byNode.forEach((node, ids) -> calls.add(nodes.delete(node, ids).handle((reply, _) -> reply)));
    calls.forEach(CompletableFuture::join);
  }
}
