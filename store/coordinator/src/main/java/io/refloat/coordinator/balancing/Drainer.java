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
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Proposes the moves that empty drained and slow servers, and those that undo a drain. It goes by
 * the state alone, so a server that had to take shards for want of any other is emptied again.
 */
final class Drainer {
  private final ReportedLoads loads;
  private final ServerEligibility fitness;
  private final ServerCooldown probation;
  private final ProposalQueue queue;
  private final SlowServers slow;

  /** The drains, by operation, whose shards have each had their try at going back. */
  private final Set<Long> triedToUndo = new HashSet<>();

  Drainer(
      ReportedLoads loads,
      ServerEligibility fitness,
      ServerCooldown probation,
      ProposalQueue queue,
      SlowServers slow) {
    this.slow = slow;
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
        settledOn(state, server.get()).forEach(leaving::add);
      }
    }
    moveAway(state, leaving, ProposalReason.DRAIN);
  }

  /** Called when no such move is waiting or under way. The busiest shards go first. */
  void relieveSlowServers(ClusterState state) {
    List<ShardState> leaving =
        slow.toEmpty().stream()
            .filter(server -> state.servers().isLiving(server.incarnation()))
            .flatMap(server -> settledOn(state, server))
            .toList();
    moveAway(state, leaving, ProposalReason.SLOW_SERVER);
  }

  private static Stream<ShardState> settledOn(ClusterState state, ServerState server) {
    return state.shardsOn(server.incarnation()).stream()
        .sorted()
        .map(state::shard)
        .filter(ShardState::isSettled);
  }

  private void moveAway(ClusterState state, List<ShardState> leaving, ProposalReason purpose) {
    List<ServerState> targets = leaving.isEmpty() ? List.of() : targets(state, purpose);
    if (!targets.isEmpty()) {
      new ShardPlacement(state, loads, targets, _ -> true)
          .place(leaving, _ -> false)
          .forEach(
              (target, ids) ->
                  ids.stream()
                      .map(state::shard)
                      .sorted(Comparator.<ShardState>comparingLong(loads::rateOf).reversed())
                      .forEach(it -> move(state, it, state.servers().get(target), purpose)));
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
      away.forEach(shard -> move(state, shard, server.orElseThrow(), ProposalReason.DRAIN));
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
  private List<ServerState> targets(ClusterState state, ProposalReason purpose) {
    List<ServerState> fit =
        state.servers().latest().stream()
            .filter(it -> fitness.isFit(state, it.incarnation()) && !probation.hasJustFailed(it))
            .filter(it -> !slow.isShunned(it))
            .toList();
    // One that was slow a moment ago is empty, so it would get them all, and soon lose them again.
    List<ServerState> steady = fit.stream().filter(it -> !slow.isMending(it)).toList();
    return purpose == ProposalReason.SLOW_SERVER && !steady.isEmpty() ? steady : fit;
  }

  private void move(
      ClusterState state, ShardState shard, ServerState target, ProposalReason purpose) {
    queue.add(Proposal.move(purpose, state.table(shard.table()).name(), shard, target));
  }
}
