package io.refloat.coordinator.balancing;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Metrics;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Token;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Submits proposals, so few at a time that clients hardly notice. It never makes one wait for a
 * lock: an operator's procedure comes first, and one that is stuck must not use up the turns of
 * other tables.
 */
final class ProposalQueue {
  /** So under one request in a hundred meets a shard that is paused for the cluster's own ends. */
  private static final int SHARDS_PER_OPERATION = 200;

  /** Leaves the rest of the engine's room to operators. */
  private static final int MOST_LIVE_PROCEDURES = 50_000;

  private final Term term;
  private final ServerEligibility fitness;
  private final ServerCooldown probation;

  /** By purpose, and then by target. Targets take turns. */
  private final Map<ProposalReason, SequencedMap<IncarnationId, Deque<Proposal>>> waiting =
      new EnumMap<>(ProposalReason.class);

  /** Oldest first. */
  private final SequencedMap<ProcedureId, Submitted> submitted = new LinkedHashMap<>();

  private final Multiset<IncarnationId> busy = HashMultiset.create();
  private final Set<ShardId> workedOn = new HashSet<>();
  private final Multiset<ProposalReason> pending = ConcurrentHashMultiset.create();

  private record Submitted(Proposal proposal, ServerState target, long nanos) {}

  ProposalQueue(Term term, ServerEligibility fitness, ServerCooldown probation) {
    this.term = term;
    this.fitness = fitness;
    this.probation = probation;
    for (ProposalReason purpose : ProposalReason.values()) {
      waiting.put(purpose, new LinkedHashMap<>());
      term.metrics()
          .gauge(
              "refloat_automatic_operations_pending",
              "The cluster's own operations that are planned or under way.",
              () -> pending(purpose),
              "purpose",
              purpose.label());
      counterOf(purpose, true);
      counterOf(purpose, false);
    }
  }

  void add(Proposal proposal) {
    lanesOf(proposal.purpose())
        .computeIfAbsent(proposal.target(), _ -> new ArrayDeque<>())
        .add(proposal);
    pending.add(proposal.purpose());
  }

  /** How many wait or are under way. For any thread. */
  int pending(ProposalReason purpose) {
    return pending.count(purpose);
  }

  boolean isWorkingOn(ShardId shard) {
    return workedOn.contains(shard);
  }

  /** Forgets those that have not been submitted. */
  void dropWaiting(ProposalReason purpose) {
    lanesOf(purpose).values().forEach(lane -> pending.remove(purpose, lane.size()));
    lanesOf(purpose).clear();
  }

  void submitDue(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    // Past its deadline it is rolling back, or stuck, and must not keep others waiting.
    while (!submitted.isEmpty()
        && term.environment().since(submitted.firstEntry().getValue().nanos()).compareTo(deadline())
            > 0) {
      finish(submitted.firstEntry().getKey(), false);
    }
    for (ProposalReason purpose : ProposalReason.values()) {
      SequencedMap<IncarnationId, Deque<Proposal>> lanes = lanesOf(purpose);
      for (int left = lanes.size(); left > 0 && hasRoom(transaction, purpose); left--) {
        Map.Entry<IncarnationId, Deque<Proposal>> lane = lanes.pollFirstEntry();
        advance(transaction, lane.getValue());
        if (!lane.getValue().isEmpty()) {
          lanes.putLast(lane.getKey(), lane.getValue());
        }
      }
    }
  }

  void ended(ProcedureStatus outcome) {
    finish(outcome.id(), outcome.state() == ProcedureStatus.State.COMPLETED);
  }

  /** One whose servers are busy goes to the back, so that it holds up no other. */
  private void advance(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Deque<Proposal> lane) {
    ClusterState state = transaction.state();
    Proposal next = lane.remove();
    int most = next.purpose().mostPerServer();
    if (next.servers().stream().anyMatch(server -> busy.count(server) >= most)) {
      lane.add(next);
    } else if (isPossible(transaction, next)) {
      ProcedureId id = transaction.submit(next.operation(), Token.NONE, deadline());
      transaction.attribute(id, next.purpose().submitter());
      submitted.put(id, new Submitted(next, state.servers().get(next.target()), term.nanos()));
      next.shards().forEach(shard -> workedOn.add(shard.id()));
      busy.addAll(next.servers());
    } else {
      pending.remove(next.purpose());
    }
  }

  private boolean isPossible(View<ClusterState> view, Proposal proposal) {
    ClusterState state = view.state();
    List<IncarnationId> needed =
        proposal.purpose().empties() ? List.of(proposal.target()) : proposal.servers();
    return proposal.isCurrent(state)
        && proposal.shards().stream().noneMatch(shard -> isWorkingOn(shard.id()))
        && needed.stream().allMatch(server -> fitness.isFit(state, server))
        && view.areFree(proposal.operation().locks(state));
  }

  private boolean hasRoom(View<ClusterState> view, ProposalReason purpose) {
    int most = Math.max(view.state().shards().size() / SHARDS_PER_OPERATION, 1);
    return (purpose.isUrgent() || submitted.size() < most)
        && view.running() + view.queued() < MOST_LIVE_PROCEDURES;
  }

  private void finish(ProcedureId id, boolean completed) {
    Submitted was = submitted.remove(id);
    if (was != null) {
      Proposal proposal = was.proposal();
      proposal.servers().forEach(busy::remove);
      proposal.shards().forEach(shard -> workedOn.remove(shard.id()));
      pending.remove(proposal.purpose());
      counterOf(proposal.purpose(), completed).increment();
      // Each try at a server that cannot open shards takes one offline, so no more are sent after
      // it.
      if (!completed) {
        probation.failed(was.target());
        Deque<Proposal> lane = lanesOf(proposal.purpose()).remove(proposal.target());
        pending.remove(proposal.purpose(), lane == null ? 0 : lane.size());
      }
    }
  }

  private Duration deadline() {
    return term.timeouts().lastResort();
  }

  private SequencedMap<IncarnationId, Deque<Proposal>> lanesOf(ProposalReason purpose) {
    return Objects.requireNonNull(waiting.get(purpose));
  }

  private Metrics.Counter counterOf(ProposalReason purpose, boolean completed) {
    return term.environment()
        .metrics()
        .counter(
            "refloat_automatic_operations_total",
            "The cluster's own operations. One that was rolled back, or passed its deadline, has failed.",
            "purpose",
            purpose.label(),
            "outcome",
            completed ? "completed" : "failed");
  }
}
