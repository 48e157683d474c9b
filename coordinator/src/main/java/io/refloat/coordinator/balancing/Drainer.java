package io.refloat.coordinator.balancing;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.placement.Loads;
import io.refloat.coordinator.placement.Placement;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Drain;
import io.refloat.coordinator.state.Goal;
import io.refloat.coordinator.state.Server;
import io.refloat.coordinator.state.Shard;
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
  private final Loads loads;
  private final Fitness fitness;
  private final Probation probation;
  private final ProposalQueue queue;

  /** The drains, by operation, whose shards have each had their try at going back. */
  private final Set<Long> triedToUndo = new HashSet<>();

  Drainer(Loads loads, Fitness fitness, Probation probation, ProposalQueue queue) {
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
  void propose(Transaction<ClusterState, Change, Effect> transaction) {
    ClusterState state = transaction.state();
    var leaving = new ArrayList<Shard>();
    for (Drain drain : state.directives().drains()) {
      Optional<Server> server = state.servers().named(drain.server());
      if (drain.undoing()) {
        undo(transaction, drain, server);
      } else if (server.isEmpty()) {
        // It was stopped for good, and has been forgotten.
        transaction.change(new Change.DrainEnded(drain.server()));
      } else {
        state.shardsOn(server.get().incarnation()).stream()
            .sorted()
            .map(state::shard)
            .filter(Shard::isSettled)
            .forEach(leaving::add);
      }
    }
    List<Server> targets = leaving.isEmpty() ? List.of() : targets(state);
    if (!targets.isEmpty()) {
      new Placement(state, loads, targets)
          .place(leaving, _ -> false)
          .forEach(
              (target, ids) ->
                  ids.forEach(id -> move(state, state.shard(id), state.servers().get(target))));
    }
  }

  /** A server that was drained because it ails may be unable to take them, so each gets one try. */
  private void undo(
      Transaction<ClusterState, Change, Effect> transaction, Drain drain, Optional<Server> server) {
    ClusterState state = transaction.state();
    List<Shard> away =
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
      transaction.change(new Change.DrainEnded(drain.server()));
    } else if (away.stream().allMatch(it -> it.isSettled() || staysAway(it))) {
      triedToUndo.add(drain.operation());
      away.forEach(shard -> move(state, shard, server.orElseThrow()));
    }
  }

  /**
   * One that is left to open, and found closed, may never serve. The undo must end all the same.
   */
  private static boolean staysAway(Shard shard) {
    return shard.isQuarantined()
        || (shard.phase() == Phase.CLOSED && shard.goal() instanceof Goal.Open);
  }

  /** A move closes its shard first, so the drain waits rather than try one that has just failed. */
  private List<Server> targets(ClusterState state) {
    return state.servers().latest().stream()
        .filter(it -> fitness.isFit(state, it.incarnation()) && !probation.hasJustFailed(it))
        .toList();
  }

  private void move(ClusterState state, Shard shard, Server target) {
    queue.add(Proposal.move(Purpose.DRAIN, state.table(shard.table()).name(), shard, target));
  }
}
