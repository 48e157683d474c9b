package io.refloat.fileservice.repair;

import com.google.common.primitives.Longs;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.CopyDigests;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.DeleteCopiesReply;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.InventoryReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Compares what file nodes hold with what the catalog lists. That finds the copies which a wiped or
 * rolled-back disk lacks, and those which nobody needs. A node lists only the copies about which
 * the {@link CopyDigests} differ, so a sound disk costs the catalog next to nothing.
 */
record InventoryChecker(
    CatalogLeadership leadership,
    NodeCalls nodes,
    InventorySchedule schedule,
    RepairScheduler mender,
    Environment environment) {
  private static final Logger log = LoggerFactory.getLogger(InventoryChecker.class);

  private static final int NODES_AT_ONCE = 16;

  boolean areUpToDate() {
    return schedule.knowsEveryLiveNode(leadership.state().nodes());
  }

  void deleteSurplus() throws InterruptedException {
    for (NodeRecord node : schedule.takeSurplusDue(leadership.state().nodes())) {
      try {
        var _ = compareDigests(node);
      } catch (ExecutionException e) {
        log.debug("No surplus is deleted on file node {}: {}", node.name(), e.getMessage());
        schedule.hasSurplus(node.name());
      }
    }
  }

  void takeDue() throws InterruptedException {
    List<NodeRecord> due;
    do {
      due = schedule.takeDue(leadership.state().nodes(), NODES_AT_ONCE);
      var done = new CountDownLatch(due.size());
      for (NodeRecord node : due) {
        environment.start(
            "catalog-inventory",
            () -> {
              try {
                check(node);
              } finally {
                done.countDown();
              }
            });
      }
      done.await();
    } while (due.size() == NODES_AT_ONCE && leadership.holds());
  }

  private void check(NodeRecord node) {
    try {
      if (!compareDigests(node)) {
        findMissing(node);
      }
      schedule.done(node);
    } catch (ExecutionException | RuntimeException e) {
      log.atLevel(e instanceof RuntimeException ? Level.ERROR : Level.DEBUG)
          .log("No inventory of file node {}: {}", node.name(), e.toString());
      schedule.failed(node);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Deletes what is unwanted, and says whether the node is sure to have had all that was listed on
   * it. A change in the catalog meanwhile can only make it unsure.
   */
  private boolean compareDigests(NodeRecord node) throws InterruptedException, ExecutionException {
    long[] digests = namespace().digestsOf(node.name());
    var unaccounted = new LongAdder();
    unaccounted.add(Arrays.stream(digests).sum());
    var foreign = new LongAdder();
    var uncounted = new HashSet<SegmentId>();
    var allRead = new CompletableFuture<Set<SegmentId>>();
    mender.checkStrays(node.name(), allRead);
    readPages(
        node,
        Longs.asList(digests),
        page -> {
          unaccounted.add(-page.getLeftOut());
          InventoryReply.Builder rest = page.toBuilder().clearCopies();
          unaccounted.add(-sumCountedOn(page, node, rest));
          rest.getCopiesList().forEach(it -> uncounted.add(SegmentId.of(it.getSegment())));
          foreign.add(
              rest.getCopiesList().stream()
                  .filter(it -> !namespace().isOurs(SegmentId.of(it.getSegment())))
                  .count());
          deleteUnwanted(node, rest.build());
        });
    allRead.complete(uncounted);
    if (foreign.sum() > 0) {
      log.error(
          "File node {} holds {} copies that this catalog never knew of, and keeps them. If the"
              + " catalog lost all of its disks, restore one",
          node.name(),
          foreign);
    }
    return unaccounted.sum() == 0;
  }

  /**
   * The digests of the copies that are listed on the node and are whole. The others are added to
   * {@code rest}. One node at a time, or they would keep the catalog's lock from its commands.
   */
  private synchronized long sumCountedOn(
      InventoryReply page, NodeRecord node, InventoryReply.Builder rest) {
    long sum = 0;
    for (HeldCopy copy : page.getCopiesList()) {
      if (namespace().segment(SegmentId.of(copy.getSegment())) instanceof Sealed segment
          && !segment.frames().isEmpty()
          && segment.nodes().contains(node.name())
          && copy.getLength() >= segment.frames().length()) {
        sum += CopyDigests.of(segment.id(), segment.frames().length());
      } else {
        rest.addCopies(copy);
      }
    }
    return sum;
  }

  private void findMissing(NodeRecord node) throws InterruptedException, ExecutionException {
    // Before the node is asked, because only a copy that was listed by then can be called missing.
    List<Sealed> listed = namespace().segmentsWith(node.name());
    var held = new HashMap<SegmentId, Long>();
    readPages(
        node,
        List.of(),
        page ->
            page.getCopiesList()
                .forEach(c -> held.put(SegmentId.of(c.getSegment()), c.getLength())));
    for (Sealed segment : listed) {
      if (held.getOrDefault(segment.id(), 0L) < segment.frames().length()) {
        mender.suspect(segment.id(), node.name());
      }
    }
  }

  private void readPages(NodeRecord node, List<Long> digests, PageReader reader)
      throws InterruptedException, ExecutionException {
    int page = 0;
    do {
      NodeRecord now = leadership.state().nodes().named(node.name());
      if (now == null || !now.alive() || !leadership.holds()) {
        throw new ExecutionException(new IOException("it has died, or this leader has"));
      }
      InventoryReply reply = nodes.inventory(node, page, digests).get();
      reader.read(reply);
      page = reply.getNextPage();
    } while (page != 0);
  }

  private interface PageReader {
    void read(InventoryReply page) throws InterruptedException, ExecutionException;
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
