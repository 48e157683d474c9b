package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Transaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Clears a shard of the crashes that it has been through, once it has flushed what it inherited and
 * then served for a while. By then its clients have sent again whatever it was doing at the crash.
 */
final class CrashCountReset {
  /** So that clearing a whole cluster's shards holds up no turn of the core. */
  private static final int MOST_IN_A_RECORD = 2_000;

  private final Term term;

  /** The oldest first. */
  private final Map<ShardId, Long> servingSince = new LinkedHashMap<>();

  CrashCountReset(Term term) {
    this.term = term;
  }

  void follow(ShardState shard) {
    if (shard.isOnProbation()
        && shard.phase() == Phase.OPEN
        && shard.contents().bequests().isEmpty()) {
      servingSince.putIfAbsent(shard.id(), term.nanos());
    } else {
      forget(shard.id());
    }
  }

  void forget(ShardId shard) {
    servingSince.remove(shard);
  }

  void clearDue(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    long dueSince = term.nanos() - term.timeouts().lastResort().toNanos();
    List<ShardId> due =
        servingSince.entrySet().stream()
            .takeWhile(entry -> entry.getValue() - dueSince <= 0)
            .limit(MOST_IN_A_RECORD)
            .map(Map.Entry::getKey)
            .toList();
    if (!due.isEmpty()) {
      due.forEach(this::forget);
      transaction.change(new ClusterChange.ShardsAdvanced(Advance.CLEARED, due));
    }
  }
}
