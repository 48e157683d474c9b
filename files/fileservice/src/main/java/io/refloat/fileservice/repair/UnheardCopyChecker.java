package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Extent;
import io.refloat.protocol.files.RevokeReply;
import io.refloat.protocol.files.UnheardCopy;
import io.refloat.protocol.files.group.Command;
import java.util.HashSet;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks each copy that had no say in its seal whether that cut off acknowledged entries. */
record UnheardCopyChecker(CatalogLeadership leadership, NodeCalls nodes, RepairScheduler mender) {
  private static final Logger log = LoggerFactory.getLogger(UnheardCopyChecker.class);

  /** One at a time, since a node may have to read all of the copy, and nobody waits for this. */
  void askThoseThatAreBack() throws InterruptedException {
    var failing = new HashSet<String>();
    for (UnheardCopy copy : leadership.state().unheard().all()) {
      NodeRecord node = leadership.state().nodes().named(copy.getCopy().getNode());
      if (node != null && node.alive() && !copy.hasCutOff() && !failing.contains(node.name())) {
        try {
          RevokeReply said = nodes.revoke(node, copy).get();
          if (said.getStanding() != RevokeReply.Standing.MISSING) {
            mender.found(SegmentId.of(copy.getSegment()), node.name());
          }
          UnheardCopy heard = judge(copy, said);
          leadership.submit(Command.newBuilder().setSettleUnheard(heard)).get();
        } catch (ExecutionException e) {
          log.debug(
              "File node {} cannot be asked for its copy yet: {}", node.name(), e.getMessage());
          failing.add(node.name());
        }
      }
    }
  }

  private static UnheardCopy judge(UnheardCopy copy, RevokeReply said) {
    long first = Math.max(copy.getSealed().getEnd(), said.getExtent().getFirst());
    long end = said.getAcknowledgedEnd();
    if (end <= first) {
      return copy;
    }
    log.error(
        "The entries from {} up to {} of {} were acknowledged, but it was sealed without them: the disks"
            + " that answered then had lost writes. File node {} keeps them in its copy of {} until 'refloat lost abandon'",
        first,
        end,
        copy.getPath(),
        copy.getCopy().getNode(),
        SegmentId.of(copy.getSegment()));
    return copy.toBuilder().setCutOff(Extent.newBuilder().setFirst(first).setEnd(end)).build();
  }
}
