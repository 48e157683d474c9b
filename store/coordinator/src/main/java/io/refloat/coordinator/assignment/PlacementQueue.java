package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.placement.PlacementGate;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.placement.ShardPlacement;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.OperatorSettings;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The closed shards that want a server, and the choice of the servers that each may go to. */
final class PlacementQueue {
  private final Term term;

  private final PlacementGate gate;
  private final ReportedLoads loads;
  private final SlowOpenPolicy slowOpens;
  private final Quarantine quarantine;

  private final OpenSharing sharing;
  private final DrainedServers drained;

  /** With the time since which each has waited. */
  private Map<ShardId, Long> unplaced = new LinkedHashMap<>();

  private boolean placedThisTurn;

  PlacementQueue(
      Term term,
      PendingCommands pending,
      PlacementGate gate,
      ReportedLoads loads,
      SlowOpenPolicy slowOpens,
      Quarantine quarantine) {
    this.term = term;

    this.gate = gate;
    this.loads = loads;
    this.slowOpens = slowOpens;
    this.quarantine = quarantine;

    drained = new DrainedServers(term, slowOpens);
    sharing = new OpenSharing(term, pending, slowOpens);
  }

  void add(ShardId shard) {
    unplaced.put(shard, term.nanos());
  }

  void remove(ShardId shard) {
    unplaced.remove(shard);
  }

  /** A placement looks at every server, so a rack's dead servers must not have one each. */
  void placeNowOrNextTurn(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (placedThisTurn || unplaced.isEmpty()) {
      return;
    }
    int before = unplaced.size();
    place(transaction);
    if (unplaced.size() < before) {
      placedThisTurn = true;
      transaction.after(
          Duration.ZERO,
          later -> {
            placedThisTurn = false;
            placeNowOrNextTurn(later);
          });
    }
  }

  /** Places the shards that have been waiting for a server, if there is one now. */
  void place(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    ClusterState state = transaction.state();
    List<ServerState> candidates = gate.candidates(state, term.nanos());
    List<ServerState> present = drained.leaveOut(state, candidates);
    List<ServerState> servers = quarantine.reserveAmong(state, present);
    quarantine.advance(transaction, present);
    sharing.closeExcess(transaction, servers);
    if (servers.isEmpty() || unplaced.isEmpty()) {
      return;
    }

    var urgent = new ArrayList<ShardState>();
    var retried = new ArrayList<ShardState>();
    var shared = new ArrayList<ShardState>();
    var ofNewTables = new ArrayList<ShardState>();
    Map<ShardId, Long> waited = unplaced;
    unplaced = new LinkedHashMap<>();
    waited.forEach(
        (id, since) -> {
          ShardState shard = state.shard(id);
          if (slowOpens.abandonedOpens(id) > 0) {
            retried.add(shard);
          } else if (slowOpens.wasTakenAway(id)) {
            shared.add(shard);
          } else {
            (canWait(state, shard, since) ? ofNewTables : urgent).add(shard);
          }
        });
    assign(transaction, plan(state, urgent, servers));
    if (!shared.isEmpty()) {
      assign(
          transaction,
          plan(state, shared, avoiding(servers, OpenSharing.hasItsShare(state, servers))));
    }
    if (!retried.isEmpty()) {
      retry(transaction, retried, servers, candidates);
    }
    placeEvenly(transaction, ofNewTables, servers).forEach(id -> unplaced.put(id, waited.get(id)));
  }

  /** Places shards that some server has failed to open. */
  private void retry(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<ShardState> shards,
      List<ServerState> servers,
      List<ServerState> responsive) {
    ClusterState state = transaction.state();
    Set<ServerState> usual = Set.copyOf(servers);
    List<ServerState> spare =
        responsive.stream()
            .filter(it -> !usual.contains(it) && !quarantine.isHost(it.incarnation()))
            .toList();
    List<ServerState> others = withSlowOnesIfAllFailed(state, servers);
    var asked = new HashSet<ServerState>();
    shards.stream()
        .collect(Collectors.groupingBy(drained::isOverdue, TreeMap::new, Collectors.toList()))
        .forEach(
            (isOverdue, group) -> {
              List<ServerState> next =
                  withoutStragglers(drained.nextToTry(transaction, others, spare, isOverdue));
              assign(transaction, plan(state, group, next));
              asked.addAll(next);
            });
    // Once all have failed, each gets another turn, or the two lightest would have every one.
    asked.forEach(server -> slowOpens.tryAgain(server.incarnation()));
  }

  /** They get their turn before any that is drained. */
  private List<ServerState> withSlowOnesIfAllFailed(ClusterState state, List<ServerState> servers) {
    if (!servers.stream().allMatch(it -> slowOpens.hasGivenUpOn(it.incarnation()))) {
      return servers;
    }
    Stream<ServerState> slow =
        gate.shunned(state).stream()
            .filter(
                it ->
                    !state.directives().isDrained(it.name())
                        && !quarantine.isHost(it.incarnation()));
    return Stream.concat(servers.stream(), slow).distinct().toList();
  }

  /** Nobody can use a table that is being created. By this time a late server is back, or dead. */
  private boolean canWait(ClusterState state, ShardState shard, long sinceNanos) {
    return state.table(shard.table()).stage() == TableState.Stage.CREATING
        && term.environment().since(sinceNanos).compareTo(term.timeouts().openGrace()) < 0;
  }

  /**
   * Having lost their shards they are the lightest, and would get each other's. One that creeps is
   * the worst, since a shard that cannot open anywhere is soon taken from all the rest.
   */
  private List<ServerState> withoutStragglers(List<ServerState> servers) {
    List<ServerState> quick = avoiding(servers, it -> slowOpens.creeps(it.incarnation()));
    return avoiding(quick, it -> slowOpens.hasGivenUpOn(it.incarnation()));
  }

  /** The other servers, or all if there is no other. */
  private static List<ServerState> avoiding(
      List<ServerState> servers, Predicate<ServerState> isWorse) {
    List<ServerState> others = servers.stream().filter(isWorse.negate()).toList();
    return others.isEmpty() ? servers : others;
  }

  /**
   * Shares the shards among all live servers, and returns the share of those that are late just
   * now, which waits for them. That is cheaper than moving it there afterwards.
   */
  private List<ShardId> placeEvenly(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<ShardState> shards,
      List<ServerState> servers) {
    if (shards.isEmpty()) {
      return List.of();
    }
    Set<IncarnationId> ready =
        servers.stream().map(ServerState::incarnation).collect(Collectors.toSet());
    OperatorSettings directives = transaction.state().directives();
    Predicate<ServerState> isSetAside =
        it ->
            quarantine.isHost(it.incarnation())
                || directives.isDrained(it.name())
                || gate.isShunned(it);
    List<ServerState> live =
        transaction.state().servers().latest().stream()
            .filter(server -> server.stage() == ServerState.Stage.LIVE)
            .filter(it -> ready.contains(it.incarnation()) || !isSetAside.test(it))
            .toList();
    var kept = new ArrayList<ShardId>();
    plan(transaction.state(), shards, live)
        .forEach(
            (server, ids) -> {
              if (ready.contains(server)) {
                transaction.change(new ClusterChange.ShardsAssigned(server, ids));
              } else {
                kept.addAll(ids);
              }
            });
    return kept;
  }

  private Map<IncarnationId, List<ShardId>> plan(
      ClusterState state, List<ShardState> shards, List<ServerState> servers) {
    return shards.isEmpty()
        ? Map.of()
        : new ShardPlacement(state, loads, servers, gate::isPresent)
            .place(shards, it -> slowOpens.wasTakenAway(it.id()));
  }

  private static void assign(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      Map<IncarnationId, List<ShardId>> plan) {
    plan.forEach(
        (server, ids) -> transaction.change(new ClusterChange.ShardsAssigned(server, ids)));
  }
}
