package io.refloat.coordinator.balancing;

import com.google.common.collect.Sets;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.DeathCause;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.Automation;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Drain;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.environment.Feature;
import io.refloat.environment.Metrics;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.admin.AutomationStatus;
import io.refloat.protocol.control.ChooseSplitKeyReply;
import io.refloat.protocol.control.ChooseSplitKeyRequest;
import io.refloat.protocol.control.HostingGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the cluster looks after itself, and hands the planners' proposals to the queue. */
public final class Balancer {
  private static final Logger log = LoggerFactory.getLogger(Balancer.class);

  private final Term term;
  private final BalancerSettings settings;
  private final ReportedLoads loads;
  private final ServerEligibility fitness;
  private final FailureDetector detector;
  private final AutomationPause pause;
  private final ServerCooldown probation = new ServerCooldown();
  private final RecentMoves recentMoves = new RecentMoves();
  private final ProposalQueue queue;
  private final SlowServers slow;
  private final HotShards hot;
  private final Drainer drainer;
  private final Metrics.Timer planningTime;

  // These two belong to the planning thread while there is one.
  private final LoadHistory history;
  private final SplitPlanner splits;
  private boolean planning;

  private long roundNanos;
  private long drainedNanos;
  private long relievedNanos;
  private long notRecoveringNanos;

  private List<Drain> drains = List.of();

  /** The servers among which the moves in the queue were planned. */
  private List<ServerState> plannedAmong = List.of();

  private volatile Set<Automation> enabled = Set.of();
  private volatile double leastShare = 1;

  private record Plans(List<Proposal> proposals, List<SplitPlanner.Question> questions) {}

  public Balancer(
      Term term,
      BalancerSettings settings,
      ReportedLoads loads,
      ServerEligibility fitness,
      FailureDetector detector) {
    pause = new AutomationPause(term, settings.round(), detector::isClusterBehind);
    slow = new SlowServers(term, detector, pause::isSettling);
    this.term = term;
    this.settings = settings;
    this.loads = loads;
    this.fitness = fitness;
    this.detector = detector;
    queue = new ProposalQueue(term, fitness, probation);
    drainer = new Drainer(loads, fitness, probation, queue, slow);
    hot = new HotShards(term, settings, loads, queue);
    history = new LoadHistory(settings);
    splits = new SplitPlanner(settings.splitBytes());
    roundNanos = term.nanos();
    drainedNanos = roundNanos;
    relievedNanos = roundNanos;
    notRecoveringNanos = roundNanos;
    planningTime =
        term.environment()
            .metrics()
            .timer(
                "refloat_balancer_planning_seconds",
                "One round's planning, off the core's thread.");
    term.metrics()
        .gauge(
            "refloat_balancer_least_share",
            "The shards of the emptiest server that is not drained, over the average.",
            () -> leastShare);
    for (Automation automation : Automation.values()) {
      term.metrics()
          .gauge(
              "refloat_automation_enabled",
              "1 unless an operator or the configuration has switched it off.",
              () -> enabled.contains(automation) ? 1 : 0,
              "automation",
              automation.label());
    }
  }

  /** Goes on from the coordinator before, which had {@code shunned} those servers. */
  public void begin(ClusterState state, Set<IncarnationId> shunned) {
    slow.inherit(state, shunned);
  }

  /** Called often, on the core's thread. */
  public void tick(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    ClusterState state = transaction.state();
    long orphans = missingOrphans(state);
    boolean recovering = orphans > 0;
    boolean isHeldBack = pause.update(orphans); // an operator's drain goes on
    enabled =
        Sets.complementOf(
            Sets.union(settings.switchedOff(), state.directives().switchedOff()), Automation.class);
    for (Automation automation : Automation.values()) {
      if (isHeldBack || pause.isSettling() || !enabled.contains(automation)) {
        queue.dropWaiting(ProposalReason.of(automation));
      }
    }
    if (term.environment().since(roundNanos).compareTo(settings.round()) >= 0) {
      roundNanos = term.nanos();
      beginRound(state);
    }
    if (!recovering) {
      notRecoveringNanos = term.nanos();
    }
    watchForTrouble(state, !isHeldBack);
    if (!recovering || isRecoveryOverdue()) {
      drain(transaction);
      relieveSlowServers(state);
      queue.submitDue(transaction);
    }
  }

  /** A shard that no server can open keeps its recovery going for ever, and a drain must end. */
  private boolean isRecoveryOverdue() {
    return term.nanos() - notRecoveringNanos >= term.timeouts().lastResort().toNanos() * 2;
  }

  /** Notes deaths, returns and anybody's moves, before any shard is given away for them. */
  public void changed(ClusterState state, ClusterChange change) {
    if (change instanceof ClusterChange.ShardWanted(var id, TargetState.OpenOn(var target))
        && state.findShard(id).filter(shard -> !shard.server().equals(target)).isPresent()) {
      recentMoves.moved(id, target, !queue.isWorkingOn(id));
    } else if (change instanceof ClusterChange.ServerDied died) {
      if (state
          .servers()
          .recoveryOf(died.server())
          .filter(it -> !it.orphans().isEmpty())
          .isPresent()) {
        pause.unsettle();
      }
      if (state.allows(Feature.EXAMINATIONS) && DeathCause.maySaySaturated(died.cause())) {
        state
            .servers()
            .find(died.server())
            .filter(it -> !isLostWithItsRack(state, it))
            .ifPresent(slow::evicted);
      }
    } else if (change instanceof ClusterChange.ServerReady(var server)) {
      slow.joined(state, server);
    }
  }

  /** Several machines do not saturate together, so that is a loss of power or of a switch. */
  private boolean isLostWithItsRack(ClusterState state, ServerState server) {
    List<ServerState> onOtherMachines =
        state.servers().latest().stream()
            .filter(it -> it.rack().equals(server.rack()))
            .filter(it -> !it.address().host().equals(server.address().host()))
            .toList();
    return !onOtherMachines.isEmpty()
        && onOtherMachines.stream().noneMatch(it -> detector.isPresent(it.incarnation()));
  }

  public void ended(ProcedureStatus outcome) {
    queue.ended(outcome);
  }

  public List<AutomationStatus> status(ClusterState state) {
    return Stream.of(Automation.values())
        .map(
            it ->
                AutomationStatus.newBuilder()
                    .setAutomation(io.refloat.protocol.admin.Automation.valueOf(it.name()))
                    .setOffByOperator(state.directives().switchedOff().contains(it))
                    .setOffByConfiguration(settings.switchedOff().contains(it))
                    .setWaitsFor(pause.reason())
                    .setPending(queue.pending(ProposalReason.of(it)))
                    .build())
        .toList();
  }

  /**
   * A recovery that waits only for quarantined shards may never end, and uses no server that we do.
   */
  private static long missingOrphans(ClusterState state) {
    return state.servers().runningRecoveries().stream()
        .flatMap(recovery -> recovery.orphans().stream())
        .filter(
            id ->
                state.findShard(id).filter(it -> it.isMissed() && !it.isQuarantined()).isPresent())
        .count();
  }

  /** A shard whose lock is taken is left out of one batch, and tried in the next. */
  private void drain(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    List<Drain> wanted = transaction.state().directives().drains();
    if (!wanted.equals(drains)) {
      drains = wanted;
      queue.dropWaiting(ProposalReason.DRAIN);
      drainer.startAfresh();
    }
    if (!drains.isEmpty()
        && queue.pending(ProposalReason.DRAIN) == 0
        && term.environment().since(drainedNanos).compareTo(term.timeouts().heartbeat()) >= 0) {
      drainedNanos = term.nanos();
      drainer.propose(transaction);
    }
  }

  /** What cannot wait for a round. */
  private void watchForTrouble(ClusterState state, boolean isCalm) {
    boolean mayMove = enabled.contains(Automation.BALANCE);
    if (state.allows(Feature.EXAMINATIONS)) {
      slow.tick(state, isCalm, mayMove);
    }
    if (mayMove
        && enabled.contains(Automation.SPLIT)
        && isCalm
        && !pause.isSettling()
        && !term.storage().space().isFull()) {
      hot.tick(state, () -> serversToFill(state, it -> !probation.hasJustFailed(it)));
    } else {
      hot.stop();
    }
  }

  private List<ServerState> serversToFill(ClusterState state, Predicate<ServerState> isTrusted) {
    return state.servers().latest().stream()
        .filter(isTrusted)
        .filter(it -> fitness.isFit(state, it.incarnation()) && slow.mayBeFilled(it))
        .toList();
  }

  private void relieveSlowServers(ClusterState state) {
    if (slow.toEmpty().isEmpty() || pause.isSettling() || !enabled.contains(Automation.BALANCE)) {
      queue.dropWaiting(ProposalReason.SLOW_SERVER);
    } else if (queue.pending(ProposalReason.SLOW_SERVER) == 0
        && term.environment().since(relievedNanos).compareTo(term.timeouts().heartbeat()) >= 0) {
      relievedNanos = term.nanos();
      drainer.relieveSlowServers(state);
    }
  }

  /** After a recovery a whole round must pass, in which heirs flush and report their new load. */
  private void beginRound(ClusterState state) {
    probation.nextRound(state.servers().latest());
    recentMoves.nextRound();
    leastShare = leastShareIn(state);
    boolean isCalm = pause.endRound();
    List<ServerState> servers = serversToFill(state, probation::isOver);
    if (!isCalm || planning || enabled.isEmpty() || servers.isEmpty()) {
      return;
    }
    if (!servers.equals(plannedAmong)) {
      plannedAmong = servers;
      queue.dropWaiting(ProposalReason.BALANCE);
    }
    // A plan made while the last is still being carried out would ask for the same things again.
    Set<Automation> wanted =
        enabled.stream()
            .filter(it -> queue.pending(ProposalReason.of(it)) == 0)
            .collect(Collectors.toSet());
    ClusterSample sample = ClusterSample.take(state, servers, loads, recentMoves);
    planning = true;
    term.inBackground("plan the balance", () -> plan(sample, wanted), this::planned);
  }

  private Plans plan(ClusterSample sample, Set<Automation> wanted) {
    long start = term.nanos();
    history.add(sample);
    var proposals = new ArrayList<Proposal>();
    if (wanted.contains(Automation.BALANCE)) {
      proposals.addAll(MovePlanner.plan(sample, history));
    }
    if (wanted.contains(Automation.MERGE)) {
      proposals.addAll(MergePlanner.plan(sample, history, settings.mergeBytes()));
    }
    var plans =
        new Plans(
            proposals,
            wanted.contains(Automation.SPLIT) ? splits.plan(sample, history) : List.of());
    planningTime.record(term.environment().since(start));
    return plans;
  }

  private void planned(
      Transaction<ClusterState, ClusterChange, Effect> transaction, CallResult<Plans> answer) {
    planning = false;
    switch (answer) {
      case CallResult.Failed(Throwable bug) -> log.error("The balancer could not plan", bug);
      case CallResult.Replied(Plans plans) -> {
        plans.proposals().forEach(queue::add);
        plans.questions().forEach(question -> ask(transaction.state(), question));
      }
    }
  }

  private void ask(ClusterState state, SplitPlanner.Question question) {
    IncarnationId owner = question.shard().server();
    if (fitness.isFit(state, owner)) {
      var request =
          ChooseSplitKeyRequest.newBuilder()
              .setTo(term.addressee(owner))
              .setShardId(question.shard().id().value())
              .setByLoad(question.byLoad());
      term.call(
          state.servers().get(owner),
          HostingGrpc.getChooseSplitKeyMethod(),
          request.build(),
          term.timeouts().giveUp(),
          (_, answer) -> {
            switch (answer) {
              case CallResult.Replied(ChooseSplitKeyReply reply) ->
                  splits.answered(question, reply).ifPresent(queue::add);
              case CallResult.Failed(Throwable cause) ->
                  log.warn(
                      "{} did not say where to split {}: {}",
                      owner,
                      question.shard().id(),
                      cause.toString());
            }
          });
    }
  }

  private static double leastShareIn(ClusterState state) {
    var counts =
        state.servers().latest().stream()
            .filter(
                it ->
                    it.stage() == ServerState.Stage.LIVE
                        && !state.directives().isDrained(it.name()))
            .mapToInt(it -> state.shardsOn(it.incarnation()).size())
            .summaryStatistics();
    return counts.getAverage() < 1 ? 1 : counts.getMin() / Math.floor(counts.getAverage());
  }
}
