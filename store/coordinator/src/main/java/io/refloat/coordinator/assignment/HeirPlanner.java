package io.refloat.coordinator.assignment;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.placement.Heirs;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.placement.ShardPlacement;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.LoggedState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TargetState;
import io.refloat.environment.ClusterVersion;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.PrepareRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses heirs while a server is only suspect, or its log is being fenced, and has them read
 * ahead. Nothing is recorded, and no heir serves by this. It is used on the core's thread, which
 * only copies a reference for each shard, and leaves the rest to one thread for each server.
 */
final class HeirPlanner {
  private final Term term;
  private final ReportedLoads loads;
  private final Map<IncarnationId, Planning> plans = new HashMap<>();
  private final AtomicLong drafts = new AtomicLong();

  private record Planning(
      long revision, List<ServerState> heirs, CompletableFuture<HeirPlan> plan) {}

  HeirPlanner(Term term, ReportedLoads loads) {
    this.term = term;
    this.loads = loads;
  }

  boolean needsPlan(ClusterState state, IncarnationId owner) {
    Planning planning = plans.get(owner);
    return !state.shardsOn(owner).isEmpty()
        && (planning == null || planning.revision() != state.revisionOf(owner));
  }

  void plan(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<IncarnationId> owners,
      List<ServerState> survivors) {
    ClusterState state = transaction.state();
    owners.forEach(this::forget);
    new ShardPlacement(state, loads, survivors)
        .chooseHeirs(owners)
        .forEach(
            (owner, heirs) -> {
              var planning =
                  new Planning(
                      state.revisionOf(owner), heirs.servers(), begin(state, owner, heirs));
              plans.put(owner, planning);
              weighOnHeirs(planning, 1);
              transaction.after(
                  term.timeouts().silence(),
                  _ -> {
                    if (planning.equals(plans.get(owner))) {
                      forget(owner);
                    }
                  });
            });
  }

  /** Complete unless a plan for the server is being worked out. */
  CompletableFuture<?> planned(IncarnationId owner) {
    Planning planning = plans.get(owner);
    return planning == null ? completedFuture(owner) : planning.plan();
  }

  /** The plan, if there is one that still holds. Says so only once. */
  Optional<HeirPlan> take(IncarnationId owner, LoggedState logged) {
    return forget(owner)
        .filter(it -> logged.isAtRevision(owner, it.revision()))
        .filter(it -> it.plan().state() == Future.State.SUCCESS)
        .map(it -> it.plan().resultNow());
  }

  private Optional<Planning> forget(IncarnationId owner) {
    Optional<Planning> planning = Optional.ofNullable(plans.remove(owner));
    planning.ifPresent(it -> weighOnHeirs(it, -1));
    return planning;
  }

  /** Or else servers that die one after another would all get the same heirs. */
  private void weighOnHeirs(Planning planning, int sign) {
    for (ServerState heir : planning.heirs()) {
      loads.addReplay(heir.incarnation(), sign * ShardPlacement.REPLAY_BYTES_PER_SHARD);
    }
  }

  private CompletableFuture<HeirPlan> begin(ClusterState state, IncarnationId id, Heirs heirs) {
    ServerState owner = state.servers().get(id);
    var shards = new ArrayList<ShardState>();
    state.shardsOn(id).forEach(it -> shards.add(state.shard(it)));
    Map<ShardId, ReportedLoads.Load> report = loads.reportOf(id);
    Optional<CheckpointRef> manifest = state.manifests().of(id);
    var plan = new CompletableFuture<HeirPlan>();
    term.environment()
        .start(
            "plan-heirs",
            () -> {
              plan.completeAsync(() -> workOut(owner, shards, heirs, report), Runnable::run);
              plan.join().parts().forEach(part -> sendDraft(part, manifest));
            });
    return plan;
  }

  private HeirPlan workOut(
      ServerState owner,
      List<ShardState> shards,
      Heirs heirs,
      Map<ShardId, ReportedLoads.Load> report) {
    shards.sort(Comparator.comparing(ShardState::id));
    var plain = new LinkedHashMap<ShardId, ShardState>();
    var tables = new HashSet<TableId>();
    var earlierLogs = new TreeSet<IncarnationId>();
    for (ShardState shard : shards) {
      if (shard.goal() instanceof TargetState.Open && !shard.isQuarantined()) {
        plain.put(shard.id(), shard.withEditsIn(owner.incarnation(), 0));
        tables.add(shard.table());
        shard.contents().bequests().forEach(it -> earlierLogs.add(it.server()));
      }
    }
    var parts = new ArrayList<HeirPlan.Part>();
    heirs
        .shareOut(List.copyOf(plain.values()))
        .forEach(
            (heir, ids) -> {
              List<ShardState> own = ids.stream().map(plain::get).toList();
              parts.add(
                  new HeirPlan.Part(
                      owner, heir, ids, own, drafts.incrementAndGet(), new AtomicBoolean()));
            });
    List<ShardId> all = shards.stream().map(ShardState::id).toList();
    return new HeirPlan(ReportedLoads.sharesOfLog(report, all), tables, earlierLogs, parts);
  }

  private void sendDraft(HeirPlan.Part part, Optional<CheckpointRef> manifest) {
    var draft =
        PrepareRequest.newBuilder()
            .setTo(term.addressee(part.heir().incarnation()))
            .setOwner(part.owner().incarnation().value())
            .setDraft(part.draft())
            .addAllOpens(part.opens());
    manifest.ifPresent(it -> draft.setManifest(StateWire.place(it.place())));
    Network network = term.network();
    PrepareRequest request =
        network.version().allows(ClusterVersion.V7)
            ? draft.build()
            : DraftedOpens.withoutDraft(draft.build());
    Network.withoutThrowing(
            () ->
                network.call(
                    part.heir().address(),
                    HostingGrpc.getPrepareMethod(),
                    request,
                    term.timeouts().call()))
        .thenAccept(reply -> part.isKept().set(reply.getKeepsDraft()));
  }
}
