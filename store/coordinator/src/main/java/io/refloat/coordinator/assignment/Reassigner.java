package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.PlacementGate;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.LoggedState;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.procedure.Transaction;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Bequeaths a fenced server's log to its orphans, and gives those to the heirs that were planned
 * for them, at a cost that does not grow with the shards. It may write {@linkplain
 * io.refloat.procedure.Engine#postAhead ahead of the state}. The heirs get their commands as soon
 * as that record is durable, and open the shards while the core applies it.
 *
 * <p>A plan is only a placement that was worked out early. An orphan for which none holds is left
 * closed, and so the {@link PlacementQueue} places it, by the same rules.
 */
public final class Reassigner {
  /** With a longer tail it is replay that sets the blackout, and a plan has not weighed that. */
  private static final long LONGEST_TAIL_BYTES = 16 << 20;

  private final Term term;
  private final ReportedLoads loads;
  private final HeirPlanner planner;
  private final WalSplitPlanner tails;
  private final PlacementGate gate;
  private final CommandDispatcher commands;
  private final FailureDetector detector;
  private final BiPredicate<ClusterState, IncarnationId> isFit;
  private volatile Consumer<List<Reassignment>> listener = _ -> {};

  Reassigner(
      Term term,
      HeirPlanner planner,
      ReportedLoads loads,
      WalSplitPlanner tails,
      PlacementGate gate,
      CommandDispatcher commands,
      FailureDetector detector,
      BiPredicate<ClusterState, IncarnationId> isFit) {
    this.term = term;
    this.loads = loads;
    this.planner = planner;
    this.tails = tails;
    this.gate = gate;
    this.commands = commands;
    this.detector = detector;
    this.isFit = isFit;
  }

  /**
   * Has {@code next} told of each dead server's heirs after their commands, off the core's thread.
   */
  public void onReassigned(Consumer<List<Reassignment>> next) {
    listener = next;
  }

  /** For the start of a term. */
  public void adopt(ClusterState state, StandbyPlanner standby) {
    standby.take(state).ifPresent(planner::adopt);
  }

  void tick() {
    planner.forgetOldPlans();
  }

  /** Has heirs read ahead for the shards of these servers, which may be dead. For any thread. */
  public void prepareForLossOf(Predicate<ServerState> isLost) {
    term.engine().postAhead(transaction -> prepare(transaction, isLost));
  }

  /** Has the planned heirs read the part of a log that no fence will change. For any thread. */
  public void readAhead(StoragePath log, List<Span> sealed) {
    term.engine().postAhead(transaction -> readAhead(transaction.state(), log, sealed));
  }

  private void readAhead(ClusterState state, StoragePath path, List<Span> sealed) {
    planner
        .ownerOf(path)
        .map(owner -> state.manifests().tailOf(owner, sealed))
        .filter(log -> !log.tail().isEmpty() && log.tailBytes() <= LONGEST_TAIL_BYTES)
        .ifPresent(log -> planner.sendTail(state, tails.describe(state, log)));
  }

  /** Goes on with work that was posted ahead, once no plan for the server is being worked out. */
  public void whenPlanned(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      Consumer<Transaction<ClusterState, ClusterChange, Effect>> work) {
    CompletableFuture<?> planned =
        CompletableFuture.allOf(planner.planned(server), gate.rollCall());
    if (planned.isDone()) {
      work.accept(transaction);
    } else {
      planned.whenComplete((_, _) -> term.engine().postAhead(work));
    }
  }

  /** For a server that needs its fence recorded, and whose shards the state shows as they are. */
  public void bequeath(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId dead,
      List<Span> spans) {
    ClusterState state = transaction.state();
    List<ShardId> orphans =
        state
            .servers()
            .recoveryOf(dead)
            .map(RecoveryState::orphans)
            .orElseGet(() -> state.shardsOn(dead).stream().sorted().toList());
    bequeath(transaction, dead, spans, ReportedLoads.sharesOfLog(loads.reportOf(dead), orphans));
  }

  private static void bequeath(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId dead,
      List<Span> spans,
      List<Long> sharesOfLog) {
    transaction.change(
        new ClusterChange.LogBequeathed(dead, spans, sharesOfLog, transaction.wallMicros()));
  }

  /** The same, and follows the plan for its orphans as far as that still holds. */
  public void reassign(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId dead,
      List<Span> spans) {
    ClusterState state = transaction.state();
    var logged = new LoggedState(state, transaction.unapplied());
    FencedWalState log = state.manifests().tailOf(dead, spans);
    HeirPlan plan = planner.take(dead, logged).orElse(null);
    if (plan == null || gate.isShut() || log.tailBytes() > LONGEST_TAIL_BYTES) {
      bequeath(transaction, dead, spans);
      return;
    }
    bequeath(transaction, dead, spans, plan.sharesOfLog());
    var byFirstEpoch = new TreeMap<Long, HeirPlan.Part>();
    long epoch = logged.nextEpoch();
    for (HeirPlan.Part part : plan.parts()) {
      IncarnationId heir = part.heir().incarnation();
      // A new coordinator may have yet to hear from it.
      if (logged.isLiving(heir) && !detector.isSlow(heir) && isFit.test(state, heir)) {
        transaction.change(new ClusterChange.ShardsAssigned(heir, part.ids()));
        byFirstEpoch.put(epoch, part);
        epoch += part.ids().size();
      }
    }
    Runnable calls = commands.prepareOpens(state, log, plan, byFirstEpoch);
    transaction.send(
        new Effect.Start(
            () -> term.environment().start("command", () -> tell(calls, byFirstEpoch))));
  }

  private void tell(Runnable calls, Map<Long, HeirPlan.Part> byFirstEpoch) {
    calls.run();
    var news = new ArrayList<Reassignment>();
    byFirstEpoch.forEach((epoch, it) -> news.add(new Reassignment(it.heir(), it.shards(), epoch)));
    listener.accept(news);
  }

  private void prepare(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Predicate<ServerState> isLost) {
    ClusterState state = transaction.state();
    var logged = new LoggedState(state, transaction.unapplied());
    List<IncarnationId> owners =
        state.servers().latest().stream()
            .filter(isLost)
            .map(ServerState::incarnation)
            .filter(
                it -> planner.needsPlan(state, it) && logged.isAtRevision(it, state.revisionOf(it)))
            .toList();
    if (owners.isEmpty()) {
      return;
    }
    // A new coordinator has yet to hear from some, but will have by the time of the fences.
    List<ServerState> survivors =
        state.servers().latest().stream()
            .filter(it -> it.stage() == ServerState.Stage.LIVE && !isLost.test(it))
            .filter(it -> logged.isLiving(it.incarnation()) && isFit.test(state, it.incarnation()))
            .toList();
    // A verdict shows that most racks answer, even to a coordinator that has just begun.
    boolean hasHeirs =
        !term.silence().current().lost().isEmpty()
            || !gate.candidates(state, term.nanos()).isEmpty();
    if (hasHeirs) {
      planner.plan(
          state,
          owners,
          survivors,
          it -> !detector.mayBeSlow(it.incarnation()),
          it ->
              !isLost.test(it)
                  && logged.isLiving(it.incarnation())
                  && (gate.isPresent(it) || detector.mayBeSlow(it.incarnation())));
    }
  }
}
