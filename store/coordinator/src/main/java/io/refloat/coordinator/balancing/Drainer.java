package io.refloat.coordinator.balancing;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.placement.ShardPlacement;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Drain;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Proposes the moves that empty drained servers, and those that undo a drain. It goes by the state
 * alone, so a server that had to take shards for want of any other is emptied again.
 */
final class Drainer {
  private final ReportedLoads loads;
  private final ServerEligibility fitness;
  private final ServerCooldown probation;
  private final ProposalQueue queue;

  /** The drains, by operation, whose shards have each had their try at going back. */
  private final Set<Long> triedToUndo = new HashSet<>();

  Drainer(
      ReportedLoads loads,
      ServerEligibility fitness,
      ServerCooldown probation,
      ProposalQueue queue) {
    this.loads = loads;
    this.fitness = fitness;
    this.probation = probation;
    this.queue = queue;
  }

  /** The moves that were waiting have been dropped. */
  void startAfresh() {
    triedToUndo.clear();
  }

  /** Called when no move for a drain is waiting or under way. */
  void propose(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    ClusterState state = transaction.state();
    var leaving = new ArrayList<ShardState>();
    for (Drain drain : state.directives().drains()) {
      Optional<ServerState> server = state.servers().named(drain.server());
      if (drain.undoing()) {
        undo(transaction, drain, server);
      } else if (server.isEmpty()) {
        // It was stopped for good, and has been forgotten.
        transaction.change(new ClusterChange.DrainEnded(drain.server()));
      } else {
        state.shardsOn(server.get().incarnation()).stream()
            .sorted()
            .map(state::shard)
            .filter(ShardState::isSettled)
            .forEach(leaving::add);
      }
    }
    List<ServerState> targets = leaving.isEmpty() ? List.of() : targets(state);
    if (!targets.isEmpty()) {
      new ShardPlacement(state, loads, targets)
          .place(leaving, _ -> false)
          .forEach(
              (target, ids) ->
                  ids.forEach(id -> move(state, state.shard(id), state.servers().get(target))));
    }
  }

  /** A server that was drained because it ails may be unable to take them, so each gets one try. */
  private void undo(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      Drain drain,
      Optional<ServerState> server) {
    ClusterState state = transaction.state();
    List<ShardState> away =
        drain.shards().stream()
            .flatMap(id -> state.findShard(id).stream())
            .filter(
                shard ->
                    server
                        .filter(
                            it ->
                                !it.isDead()
                                    && !(shard.isSettled()
                                        && shard.server().equals(it.incarnation())))
                        .isPresent())
            .toList();
    if (away.isEmpty() || triedToUndo.contains(drain.operation())) {
      triedToUndo.remove(drain.operation());
      transaction.change(new ClusterChange.DrainEnded(drain.server()));
    } else if (away.stream().allMatch(it -> it.isSettled() || staysAway(it))) {
      triedToUndo.add(drain.operation());
      away.forEach(shard -> move(state, shard, server.orElseThrow()));
    }
  }

  /**
   * One that is left to open, and found closed, may never serve. The undo must end all the same.
   */
  private static boolean staysAway(ShardState shard) {
    return shard.isQuarantined()
        || (shard.phase() == Phase.CLOSED && shard.goal() instanceof TargetState.Open);
  }

  /** A move closes its shard first, so the drain waits rather than try one that has just failed. */
  private List<ServerState> targets(ClusterState state) {
    return state.servers().latest().stream()
        .filter(it -> fitness.isFit(state, it.incarnation()) && !probation.hasJustFailed(it))
        .toList();
  }

  private void move(ClusterState state, ShardState shard, ServerState target) {
    queue.add(
        Proposal.move(ProposalReason.DRAIN, state.table(shard.table()).name(), shard, target));
  }
}
