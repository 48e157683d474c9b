package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.DeleteCopiesReply;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.InventoryReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what file nodes hold with what the catalog lists. That finds the copies which a wiped or
 * rolled-back disk lacks, and those which nobody needs.
 */
record InventoryChecker(
    CatalogLeadership leadership,
    NodeCalls nodes,
    InventorySchedule schedule,
    RepairScheduler mender,
    Environment environment) {
  private static final Logger log = LoggerFactory.getLogger(InventoryChecker.class);

  /** The catalog has no index by node, so each pass over it is shared by many. */
  private static final int NODES_IN_A_PASS = 64;

  private static final Duration BETWEEN_STEPS = Duration.ofMillis(20);

  boolean areUpToDate() {
    return schedule.knowsEveryLiveNode(leadership.state().nodes());
  }

  void deleteSurplus() throws InterruptedException {
    for (NodeRecord node : schedule.takeSurplusDue(leadership.state().nodes())) {
      try {
        take(node, List.of());
      } catch (ExecutionException e) {
        log.debug("No surplus is deleted on file node {}: {}", node.name(), e.getMessage());
        schedule.hasSurplus(node.name());
      }
    }
  }

  void takeDue() throws InterruptedException {
    List<NodeRecord> due = schedule.takeDue(leadership.state().nodes(), NODES_IN_A_PASS);
    if (due.isEmpty()) {
      return;
    }
    // Before any node is asked, because only a copy that was listed by then can be called missing.
    Map<String, List<Sealed>> listed = listedOn(due);
    for (NodeRecord node : due) {
      try {
        take(node, listed.getOrDefault(node.name(), List.of()));
        schedule.done(node);
      } catch (ExecutionException e) {
        log.debug("No inventory of file node {}: {}", node.name(), e.getMessage());
        schedule.failed(node);
      }
    }
  }

  private Map<String, List<Sealed>> listedOn(List<NodeRecord> due) throws InterruptedException {
    var listed = new HashMap<String, List<Sealed>>();
    due.forEach(node -> listed.put(node.name(), new ArrayList<>()));
    for (var sweep = new SegmentScan(namespace());
        !sweep.isOver();
        environment.sleep(environment.stretched(BETWEEN_STEPS))) {
      sweep.advance(
          segment -> {
            for (String node : segment.nodes()) {
              List<Sealed> onNode = listed.get(node);
              if (onNode != null) {
                onNode.add(segment);
              }
            }
          });
    }
    return listed;
  }

  private void take(NodeRecord node, List<Sealed> listed)
      throws InterruptedException, ExecutionException {
    var held = new HashMap<SegmentId, Long>();
    int page = 0;
    do {
      NodeRecord now = leadership.state().nodes().named(node.name());
      if (now == null || !now.alive() || !leadership.holds()) {
        throw new ExecutionException(new IOException("it has died, or this leader has"));
      }
      InventoryReply reply = nodes.inventory(node, page).get();
      reply.getCopiesList().forEach(c -> held.put(SegmentId.of(c.getSegment()), c.getLength()));
      deleteUnwanted(node, reply);
      page = reply.getNextPage();
    } while (page != 0);
    for (Sealed segment : listed) {
      if (held.getOrDefault(segment.id(), 0L) < segment.frames().length()) {
        mender.suspect(segment.id(), node.name());
      }
    }
    long foreign = held.keySet().stream().filter(id -> !namespace().isOurs(id)).count();
    if (foreign > 0) {
      log.error(
          "File node {} holds {} copies that this catalog never knew of, and keeps them. If the"
              + " catalog lost all of its disks, restore one",
          node.name(),
          foreign);
    }
  }

  private void deleteUnwanted(NodeRecord node, InventoryReply page)
      throws InterruptedException, ExecutionException {
    List<SegmentId> held =
        page.getCopiesList().stream().map(c -> SegmentId.of(c.getSegment())).toList();
    List<SegmentId> garbage =
        held.stream().filter(namespace()::isGarbage).filter(id -> !isUnheard(id, node)).toList();
    if (!garbage.isEmpty()) {
      nodes.delete(node, garbage).get();
    }
    List<SegmentId> surplus = surplusIn(page, node);
    if (!surplus.isEmpty()) {
      // A later leader may have listed one of them. If it does so from now on, the stamp changes.
      leadership.confirm().get();
      nodes
          .deleteSurplus(node, surplus, page.getStamp())
          .exceptionally(
              refusal -> {
                schedule.hasSurplus(node.name());
                return DeleteCopiesReply.getDefaultInstance();
              })
          .get();
    }
  }

  /** Those that must stay for now are looked at again soon. */
  private List<SegmentId> surplusIn(InventoryReply page, NodeRecord node)
      throws InterruptedException, ExecutionException {
    var unlisted = new ArrayList<SegmentId>();
    for (HeldCopy copy : page.getCopiesList()) {
      if (namespace().segment(SegmentId.of(copy.getSegment())) instanceof Sealed segment
          && !segment.nodes().contains(node.name())) {
        if (isUnheard(segment.id(), node)) {
          mender.found(segment.id(), node.name());
        } else {
          unlisted.add(segment.id());
        }
      }
    }
    if (unlisted.isEmpty()) {
      return List.of();
    }
    Set<String> inventoried = schedule.knownLiveNodes(leadership.state().nodes());
    try {
      List<SegmentId> surplus =
          environment.await(
              mender.surplusAmong(node.name(), unlisted, inventoried), nodes.timeout());
      if (surplus.size() < unlisted.size()) {
        schedule.hasSurplus(node.name());
      }
      return surplus;
    } catch (TimeoutException e) {
      throw new ExecutionException(e);
    }
  }

  private boolean isUnheard(SegmentId segment, NodeRecord node) {
    return leadership.state().unheard().contains(segment, node.name());
  }

  private Namespace namespace() {
    return leadership.state().namespace();
  }
}
