package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.PlacementGate;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Takes the next step for each shard that has changed: closes it, or finds it a server. The step
 * joins the record of the change that called for it.
 */
public final class AssignmentDriver {
  /** Between the servers that try a shard which none can open. */
  private static final Backoff ELSEWHERE =
      new Backoff(Duration.ofMillis(50), Duration.ofSeconds(10));

  private final Term term;
  private final FailureDetector detector;
  private final PlacementGate gate;

  private final PendingCommands pending;
  private final SlowOpenPolicy slowOpens;
  private final CommandDispatcher commands;
  private final OperationAdmission admission;
  private final Quarantine quarantine;
  private final CrashCountReset crashCounts;
  private final StalledFlushes flushes;
  private final PlacementQueue unplaced;
  private final Reassigner reassigner;
  private final Handovers handovers;
  private final ShardTasks tasks = new ShardTasks();
  private final Set<ShardId> awaitingGate = new LinkedHashSet<>();
  private Set<ShardId> changed = new LinkedHashSet<>();

  public AssignmentDriver(
      Term term,
      FailureDetector detector,
      PlacementGate gate,
      ReportedLoads loads,
      WalSplitPlanner tails,
      WaveSender waves) {
    this.term = term;
    this.detector = detector;
    this.gate = gate;

    this.pending = new PendingCommands(tasks, loads);
    this.slowOpens = new SlowOpenPolicy(term, tasks, pending, detector);
    this.handovers = new Handovers(term, tasks);
    this.commands = new CommandDispatcher(term, pending, slowOpens, tails, handovers, waves);
    this.admission = new OperationAdmission(term, detector);
    this.quarantine = new Quarantine(term);
    this.crashCounts = new CrashCountReset(term);
    this.unplaced = new PlacementQueue(term, pending, gate, loads, slowOpens, quarantine);
    this.flushes = new StalledFlushes(term);
    this.reassigner =
        new Reassigner(
            term,
            new HeirPlanner(
                term.environment(), term.timeouts(), loads, tails, DraftSender.of(term, waves)),
            loads,
            tails,
            gate,
            commands,
            detector,
            this::isFit);
  }

  /** Takes note of a shard, for the next {@link #settle}. */
  public void changed(ShardId shard) {
    changed.add(shard);
  }

  /** Does all that can be done now for the shards that have changed. */
  public void settle(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    while (!changed.isEmpty()) {
      Set<ShardId> round = changed;
      changed = new LinkedHashSet<>();
      var toClose = new ArrayList<ShardId>();
      boolean toPlace = false;
      for (ShardId id : round) {
        Optional<ShardState> shard = transaction.state().findShard(id);
        if (shard.isEmpty()) {
          forget(id);
        } else if (mustClose(shard.get())) {
          toClose.add(id);
        } else {
          toPlace |= follow(transaction, shard.get());
        }
      }
      if (!toClose.isEmpty()) {
        transaction.change(new ClusterChange.ShardsAdvanced(Advance.CLOSING, toClose));
      }
      if (toPlace) {
        unplaced.placeNowOrNextTurn(transaction);
      }
    }
    ClusterState state = transaction.state();
    admission
        .admit(state.shards().size())
        .forEach(
            id ->
                pending.follow(
                    state.shard(id), state.shard(id).handedOverBytes(state), term.nanos()));
    commands.sendDue(transaction);
  }

  /** Does what was waiting for a server, or for time to pass. */
  public void tick(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (!gate.isShut()) {
      changed.addAll(awaitingGate);
      awaitingGate.clear();
    }
    reassigner.tick();
    crashCounts.clearDue(transaction);
    flushes.rollBackDue(transaction);
    unplaced.place(transaction);
    settle(transaction);
  }

  public void expect(Effect.AwaitCompaction wait) {
    flushes.follow(wait);
  }

  public void expect(Effect.ExpectHandover handover) {
    handovers.expect(handover);
  }

  public Reassigner reassigner() {
    return reassigner;
  }

  /** Takes note of a death, since no orphan need ever be seen before its fence. */
  public void note(ClusterState state, ClusterChange change) {
    if (change instanceof ClusterChange.ServerDied died
        && !orphansOf(died.server(), state).isEmpty()) {
      admission.yieldToRecovery();
    }
  }

  private static List<ShardId> orphansOf(IncarnationId server, ClusterState state) {
    return state.servers().recoveryOf(server).orElseThrow().orphans();
  }

  private static boolean mustClose(ShardState shard) {
    return (shard.phase() == Phase.OPENING || shard.phase() == Phase.OPEN)
        && (!shard.goal().isServing() || shard.goal() instanceof TargetState.OpenOn);
  }

  /** Returns whether the shard now waits to be placed. */
  private boolean follow(
      Transaction<ClusterState, ClusterChange, Effect> transaction, ShardState shard) {
    detector.setClosing(
        shard.id(), shard.phase() == Phase.CLOSING ? shard.server() : IncarnationId.NONE);
    if (admission.holdsBack(shard, transaction)) {
      pending.withdraw(shard.id());
    } else {
      pending.follow(shard, shard.handedOverBytes(transaction.state()), term.nanos());
    }
    quarantine.follow(shard);
    crashCounts.follow(shard);
    flushes.follow(shard);
    handovers.follow(transaction.state(), shard);
    unplaced.remove(shard.id());
    if (shard.phase() == Phase.OPEN) {
      slowOpens.forget(shard.id());
    }

    if (shard.isSettled()) {
      tasks.forget(shard.id());
    }
    if (shard.phase() != Phase.CLOSED) {
      tasks.peek(shard.id()).isResting = false;
      return false;
    }
    return shard.goal().isServing() && findServer(transaction, shard);
  }

  private boolean findServer(
      Transaction<ClusterState, ClusterChange, Effect> transaction, ShardState shard) {
    ShardTasks.Task task = tasks.peek(shard.id());
    if (task.failedOpens > 0 && !task.isResting) {
      task.isResting = true;
      lookAgain(transaction, shard.id(), ELSEWHERE.after(task.failedOpens));
      return false;
    }
    if (shard.isQuarantined()) {
      quarantine.enqueue(transaction.state(), shard);
      return false;
    }
    if (shard.goal() instanceof TargetState.OpenOn(var server)
        && isFit(transaction.state(), server)) {
      if (gate.isShut()) {
        awaitingGate.add(shard.id());
      } else {
        transaction.change(new ClusterChange.ShardsAssigned(server, List.of(shard.id())));
      }
      return false;
    }
    unplaced.add(shard.id());
    return true;
  }

  /** Whether a shard that is wanted on this server would be opened there. */
  public boolean isFit(ClusterState state, IncarnationId server) {
    return state.servers().isLiving(server)
        && !detector.isSuspect(server)
        && !detector.isOutOfReach(server)
        && !quarantine.isHost(server)
        && !state.directives().isDrained(state.servers().get(server).name());
  }

  private void lookAgain(
      Transaction<ClusterState, ClusterChange, Effect> transaction, ShardId shard, Duration delay) {
    transaction.after(
        delay,
        later -> {
          changed(shard);
          settle(later);
        });
  }

  private void forget(ShardId shard) {
    pending.withdraw(shard);
    detector.setClosing(shard, IncarnationId.NONE);
    admission.forget(shard);
    quarantine.forget(shard);
    crashCounts.forget(shard);
    flushes.forget(shard);
    slowOpens.forget(shard);

    unplaced.remove(shard);
    tasks.forget(shard);
  }
}
