package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.copysets.CopysetPlanner;
import io.refloat.fileservice.copysets.CopysetPlanner.Candidate;
import io.refloat.fileservice.copysets.CopysetPlanner.Presence;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.protocol.files.group.Command;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps the catalog's copysets in step with its nodes. For the mender's thread. */
final class CopysetKeeper {
  /** Each version goes to every server, and the nodes of a new cluster join one by one. */
  private static final int VERSIONS_A_SECOND = 1;

  private final CatalogLeadership leadership;
  private final int copysetsPerNode;
  private final Environment environment;
  private final TokenBucket versions;
  private CompletableFuture<?> recording = CompletableFuture.completedFuture(null);
  private List<Candidate> plannedFor = List.of();
  private @Nullable FileNodeSnapshot settled;

  CopysetKeeper(CatalogLeadership leadership, int copysetsPerNode, Environment environment) {
    this.leadership = leadership;
    this.copysetsPerNode = copysetsPerNode;
    this.environment = environment;
    this.versions = new TokenBucket(environment, VERSIONS_A_SECOND);
  }

  /** Whether the fleet's copysets are right for its nodes. If not, it sees that they will be. */
  @SuppressWarnings("ReferenceEquality") // a fleet is made only when something has changed
  boolean keepUp(FileNodeSnapshot fleet) {
    if (fleet == settled) {
      return true;
    }
    if (!recording.isDone()
        || fleet.copysets().version() != leadership.state().copysets().version()) {
      return false;
    }
    List<Candidate> nodes = fleet.table().all().stream().map(it -> candidate(it, fleet)).toList();
    if (!nodes.equals(plannedFor) || recording.isCompletedExceptionally()) {
      if (!versions.tryAcquire()) {
        return false;
      }
      plannedFor = nodes;
      if (revise(fleet.copysets())) {
        return false;
      }
    }
    settled = fleet;
    return true;
  }

  /** Whether there is a new version. */
  private boolean revise(Copysets table) {
    Copysets next = CopysetPlanner.revise(table, plannedFor, copysetsPerNode, environment.random());
    boolean changed = next.version() != table.version();
    recording =
        changed
            ? leadership.submit(Command.newBuilder().setSetCopysets(next.toProto()))
            : CompletableFuture.completedFuture(null);
    return changed;
  }

  private static Candidate candidate(NodeRecord node, FileNodeSnapshot fleet) {
    Presence dead = fleet.isGone(node.name()) ? Presence.GONE : Presence.AWAITED;
    Presence serving = node.alive() ? Presence.LIVE : dead;
    return new Candidate(
        node.name(), node.rack(), node.weight(), node.isLeaving() ? Presence.LEAVING : serving);
  }
}
