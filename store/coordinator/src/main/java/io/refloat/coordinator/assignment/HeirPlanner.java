package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.placement.ShardPlacement;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.PrepareRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses heirs while a server is only suspect, or its log is being fenced, and has them read
 * ahead. Nothing is recorded, and no heir serves by this: a plan is advice to the placement that
 * follows the fence, and is forgotten if none does. Used on the core's thread only.
 */
final class HeirPlanner {
  /** With a longer tail it is replay that sets the blackout, and a plan has not weighed that. */
  private static final long LONGEST_TAIL_BYTES = 16 << 20;

  private final Term term;
  private final ReportedLoads loads;
  private final Set<IncarnationId> plannedFor = new HashSet<>();
  private final Map<ShardId, IncarnationId> heirs = new HashMap<>();

  HeirPlanner(Term term, ReportedLoads loads) {
    this.term = term;
    this.loads = loads;
  }

  void plan(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<IncarnationId> lost,
      List<ServerState> survivors) {
    ClusterState state = transaction.state();
    List<IncarnationId> owners = lost.stream().filter(it -> !hasPlanFor(it)).toList();
    int count = owners.stream().mapToInt(it -> state.shardsOn(it).size()).sum();
    if (count == 0 || survivors.isEmpty()) {
      return;
    }
    List<ShardState> orphans =
        owners.stream().flatMap(it -> state.shardsOn(it).stream()).map(state::shard).toList();
    new ShardPlacement(state, loads, survivors)
        .placeAsOrphans(orphans)
        .forEach(
            (heir, shards) -> {
              shards.forEach(it -> intend(it, heir));
              tell(state, state.servers().get(heir), shards);
            });
    plannedFor.addAll(owners);
    transaction.after(
        term.timeouts().silence(),
        _ -> {
          owners.forEach(plannedFor::remove);
          orphans.forEach(it -> forget(it.id()));
        });
  }

  boolean hasPlanFor(IncarnationId owner) {
    return plannedFor.contains(owner);
  }

  /** The server that has read ahead for an orphan, if it is worth keeping to. Says so only once. */
  Optional<IncarnationId> takeHeir(ClusterState state, ShardState shard) {
    return forget(shard.id())
        .filter(
            _ ->
                state.servers().recoveryOf(shard.server()).isPresent()
                    && state.deadLog(shard.server()).stream()
                        .allMatch(it -> it.tailBytes() <= LONGEST_TAIL_BYTES));
  }

  /** It weighs on the heir meanwhile, or the plans for a rack's servers would all pick the same. */
  private void intend(ShardId shard, IncarnationId heir) {
    forget(shard);
    heirs.put(shard, heir);
    loads.addReplay(heir, ShardPlacement.REPLAY_BYTES_PER_SHARD);
  }

  private Optional<IncarnationId> forget(ShardId shard) {
    Optional<IncarnationId> heir = Optional.ofNullable(heirs.remove(shard));
    heir.ifPresent(it -> loads.addReplay(it, -ShardPlacement.REPLAY_BYTES_PER_SHARD));
    return heir;
  }

  /** The state's records never change, so the messages are built on other threads. */
  private void tell(ClusterState state, ServerState heir, List<ShardId> ids) {
    var byOwner = new TreeMap<IncarnationId, List<ShardState>>();
    for (ShardId id : ids) {
      ShardState shard = state.shard(id);
      byOwner.computeIfAbsent(shard.server(), _ -> new ArrayList<>()).add(shard);
    }
    byOwner.forEach(
        (owner, shards) -> {
          var request =
              PrepareRequest.newBuilder()
                  .setTo(term.addressee(heir.incarnation()))
                  .setOwner(owner.value());
          state
              .manifests()
              .of(owner)
              .ifPresent(it -> request.setManifest(StateWire.place(it.place())));
          term.environment().start("prepare", () -> send(heir, request, shards));
        });
  }

  private void send(ServerState heir, PrepareRequest.Builder request, List<ShardState> shards) {
    for (ShardState shard : shards) {
      request
          .addEpochsBuilder()
          .setEpoch(shard.epoch().value())
          .setFlushedThrough(shard.assignment().flushedThrough());
      shard.contents().files().stream()
          .filter(it -> !it.givenUp())
          .forEach(it -> request.addFiles(StateWire.located(it)));
    }
    var _ =
        Network.withoutThrowing(
            () ->
                term.network()
                    .call(
                        heir.address(),
                        HostingGrpc.getPrepareMethod(),
                        request.build(),
                        term.timeouts().call()));
  }
}
