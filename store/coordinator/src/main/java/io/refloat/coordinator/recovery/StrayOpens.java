package io.refloat.coordinator.recovery;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.DeathCause;
import io.refloat.coordinator.detection.Evictions;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.control.OpenedEpoch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The lost opens that {@link LostAssignments} has not adopted. Their servers still answer for those
 * rows, so they are fenced before any shard opens beside them. For the core's thread.
 */
final class StrayOpens {
  private record Stray(IncarnationId server, OpenedEpoch open) {}

  private final Term term;
  private final Evictions evictions;
  private final Map<Long, Stray> byEpoch = new TreeMap<>();
  private final Map<IncarnationId, Long> evictedNanos = new HashMap<>();

  StrayOpens(Term term, Evictions evictions) {
    this.term = term;
    this.evictions = evictions;
  }

  void add(IncarnationId server, OpenedEpoch open) {
    byEpoch.put(open.getEpoch(), new Stray(server, open));
  }

  void remove(OpenedEpoch open) {
    byEpoch.remove(open.getEpoch());
  }

  /** Not for ever, since one log that cannot be fenced would then stop every assignment. */
  boolean areBeingFenced() {
    return !evictedNanos.isEmpty();
  }

  /** Rows that the state takes to be open elsewhere stay offline, which is better than stale. */
  void evictRivals(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    ClusterState state = transaction.state();
    byEpoch.values().removeIf(it -> !state.servers().isLiving(it.server()));
    for (Stray stray : byEpoch.values()) {
      List<ShardState> shards = LostReshaping.shardsUnder(stray.open(), state);
      if (shards.isEmpty() || shards.stream().anyMatch(it -> it.phase() != Phase.OPEN)) {
        String evidence = "epoch " + stray.open().getEpoch();
        evictions.evict(transaction, stray.server(), DeathCause.UNRECORDED_SHARD, evidence);
        evictedNanos.put(stray.server(), term.nanos());
      }
    }
    evictedNanos.values().removeIf(it -> term.nanos() - it >= term.timeouts().giveUp().toNanos());
    evictedNanos
        .keySet()
        .removeIf(it -> state.servers().recoveryOf(it).filter(RecoveryState::needsLog).isEmpty());
  }
}
