package io.refloat.coordinator.assignment;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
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
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Network;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.PrepareReply;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses heirs while a server is only suspect, or its log is being fenced, and has them read
 * ahead. Nothing is recorded, and no heir serves by this. It is used on the core's thread, which
 * only copies a reference for each shard, and leaves the rest to other threads.
 */
final class HeirPlanner {
  private final Term term;
  private final ReportedLoads loads;
  private final Map<IncarnationId, Planning> plans = new HashMap<>();
  private final AtomicLong drafts = new AtomicLong();

  /** What the core has copied for one server's plan. Compared by identity. */
  private static final class Planning {
    final ServerState owner;
    final long revision;
    final List<ShardState> shards = new ArrayList<>();
    final Optional<CheckpointRef> manifest;
    final Map<ShardId, ReportedLoads.Load> report;
    final Heirs heirs;
    final CompletableFuture<HeirPlan> plan = new CompletableFuture<>();

    /**
     * Left out of the plan, since each heir is sent the handed-over edits of all that are in it.
     */
    final Set<ShardId> bulky = new HashSet<>();

    /** Once it has been followed or dropped, a draft would come too late. */
    volatile boolean isOver;

    Planning(ClusterState state, IncarnationId id, ReportedLoads loads, Heirs heirs) {
      this.heirs = heirs;
      owner = state.servers().get(id);
      revision = state.revisionOf(id);
      manifest = state.manifests().of(id);
      report = loads.reportOf(id);
      long handedOver = 0;
      for (ShardId shard : state.shardsOn(id)) {
        shards.add(state.shard(shard));
        long bytes = shards.getLast().handedOverBytes(state);
        handedOver += bytes;
        if (bytes > 0 && handedOver > ShardState.MOST_HANDED_OVER_BYTES) {
          bulky.add(shard);
        }
      }
    }
  }

  HeirPlanner(Term term, ReportedLoads loads) {
    this.term = term;
    this.loads = loads;
  }

  boolean needsPlan(ClusterState state, IncarnationId owner) {
    Planning planning = plans.get(owner);
    return !state.shardsOn(owner).isEmpty()
        && (planning == null || planning.revision != state.revisionOf(owner));
  }

  void plan(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<IncarnationId> owners,
      List<ServerState> survivors) {
    ClusterState state = transaction.state();
    owners.forEach(this::forget);
    Map<IncarnationId, Heirs> heirs =
        new ShardPlacement(state, loads, survivors).chooseHeirs(owners);
    int threads = Math.max(term.environment().processors() / 2, 1);
    for (List<IncarnationId> some : Lists.partition(owners, Math.ceilDiv(owners.size(), threads))) {
      List<Planning> batch =
          some.stream().map(it -> begin(transaction, it, requireNonNull(heirs.get(it)))).toList();
      // On cheap threads this would keep the fences and the commands from starting.
      term.environment().startDedicated("plan-heirs", () -> workOutAndSend(batch));
    }
  }

  /** Complete unless a plan for the server is being worked out. */
  CompletableFuture<?> planned(IncarnationId owner) {
    Planning planning = plans.get(owner);
    return planning == null ? completedFuture(owner) : planning.plan;
  }

  /** The plan, if there is one that still holds. Says so only once. */
  Optional<HeirPlan> take(IncarnationId owner, LoggedState logged) {
    return forget(owner)
        .filter(it -> logged.isAtRevision(owner, it.revision))
        .filter(it -> it.plan.state() == Future.State.SUCCESS)
        .map(it -> it.plan.resultNow());
  }

  /** The server that writes {@code log}, if there is a plan for it. */
  Optional<IncarnationId> ownerOf(StoragePath log) {
    return plans.keySet().stream()
        .filter(it -> StorageLayout.serverLog(it.value()).equals(log.name()))
        .findAny();
  }

  /** For a server that has a plan. Splitters hear first, and read while their heirs connect. */
  void sendTail(ClusterState state, DeadLog log) {
    var owner = new IncarnationId(log.getIncarnation());
    var told = new LinkedHashMap<IncarnationId, ServerState>();
    log.getSplittersList().stream()
        .map(it -> new IncarnationId(it.getIncarnation()))
        .forEach(id -> told.put(id, state.servers().get(id)));
    requireNonNull(plans.get(owner)).heirs.servers().forEach(it -> told.put(it.incarnation(), it));
    var request = PrepareRequest.newBuilder().setOwner(owner.value()).setSealed(log);

    term.environment().start("prepare", () -> told.values().forEach(it -> send(it, request)));
  }

  private Optional<Planning> forget(IncarnationId owner) {
    Optional<Planning> planning = Optional.ofNullable(plans.remove(owner));
    planning.ifPresent(
        it -> {
          it.isOver = true;
          weighOnHeirs(it, -1);
        });
    return planning;
  }

  /** Or else servers that die one after another would all get the same heirs. */
  private void weighOnHeirs(Planning planning, int sign) {
    for (ServerState heir : planning.heirs.servers()) {
      loads.addReplay(heir.incarnation(), sign * ShardPlacement.REPLAY_BYTES_PER_SHARD);
    }
  }

  private Planning begin(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId owner,
      Heirs heirs) {
    var planning = new Planning(transaction.state(), owner, loads, heirs);
    plans.put(owner, planning);
    weighOnHeirs(planning, 1);
    transaction.after(
        term.timeouts().silence(),
        _ -> {
          if (planning.equals(plans.get(owner))) {
            forget(owner);
          }
        });
    return planning;
  }

  /** Every plan comes before any draft, since commands wait only for plans. */
  private void workOutAndSend(List<Planning> batch) {
    batch.forEach(it -> it.plan.completeAsync(() -> workOut(it), Runnable::run));
    for (Planning planning : batch) {
      for (HeirPlan.Part part : planning.plan.join().parts()) {
        if (!planning.isOver) {
          sendDraft(part, planning.manifest);
        }
      }
    }
  }

  private HeirPlan workOut(Planning planning) {
    ServerState owner = planning.owner;
    List<ShardState> shards = planning.shards;
    shards.sort(Comparator.comparing(ShardState::id));
    var plain = new LinkedHashMap<ShardId, ShardState>();
    var tables = new HashSet<TableId>();
    var earlierLogs = new TreeSet<IncarnationId>();
    for (ShardState shard : shards) {
      if (shard.goal() instanceof TargetState.Open
          && !shard.isQuarantined()
          && !planning.bulky.contains(shard.id())
          && PendingCommand.fitsOneOpen(shard)) {
        plain.put(shard.id(), shard.withEditsIn(owner.incarnation(), 0));
        tables.add(shard.table());
        shard.contents().bequests().forEach(it -> earlierLogs.add(it.server()));
      }
    }
    var parts = new ArrayList<HeirPlan.Part>();
    planning
        .heirs
        .shareOut(List.copyOf(plain.values()))
        .forEach(
            (heir, ids) -> {
              List<ShardState> own = ids.stream().map(plain::get).toList();
              parts.add(
                  new HeirPlan.Part(
                      owner, heir, ids, own, drafts.incrementAndGet(), new AtomicBoolean()));
            });
    List<ShardId> all = shards.stream().map(ShardState::id).toList();
    return new HeirPlan(
        ReportedLoads.sharesOfLog(planning.report, all), tables, earlierLogs, parts);
  }

  private void sendDraft(HeirPlan.Part part, Optional<CheckpointRef> manifest) {
    var draft =
        PrepareRequest.newBuilder()
            .setOwner(part.owner().incarnation().value())
            .setDraft(part.draft())
            .addAllOpens(part.opens());
    manifest.ifPresent(it -> draft.setManifest(StateWire.place(it.place())));
    send(part.heir(), draft).thenAccept(reply -> part.isKept().set(reply.getKeepsDraft()));
  }

  private CompletableFuture<PrepareReply> send(ServerState heir, PrepareRequest.Builder draft) {
    draft.setTo(term.addressee(heir.incarnation()));
    Network network = term.network();
    PrepareRequest request = draft.build();
    return Network.withoutThrowing(
        () ->
            network.call(
                heir.address(), HostingGrpc.getPrepareMethod(), request, term.timeouts().call()));
  }
}
