package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Rolls back an operation that waits for a flush or compaction which cannot be done: the shard is
 * offline, or storage is full. It would keep its locks, and so hold up the drop that might cure
 * that.
 */
final class StalledFlushes {
  private final Term term;

  /** As long as any recovery may take. */
  private final long limitNanos;

  private final Map<ShardId, Wanted> wanted = new LinkedHashMap<>();
  private final Map<ShardId, Wanted> fragmented = new LinkedHashMap<>();

  private static final class Wanted {
    final ProcedureId operation;
    long lastPossibleNanos;

    Wanted(ProcedureId operation, long nowNanos) {
      this.operation = operation;
      this.lastPossibleNanos = nowNanos;
    }
  }

  StalledFlushes(Term term) {
    this.term = term;
    this.limitNanos = term.timeouts().lastResort().multipliedBy(2).toNanos();
  }

  void follow(ShardState shard) {
    switch (shard.goal()) {
      case TargetState.Flush(long request) -> want(shard.id(), new ProcedureId(request));
      case TargetState.Maintain(long request, _) -> want(shard.id(), new ProcedureId(request));
      case TargetState _ -> forget(shard.id());
    }
  }

  void follow(Effect.AwaitCompaction wait) {
    fragmented.put(wait.shard(), new Wanted(wait.operation(), term.nanos()));
  }

  void forget(ShardId shard) {
    wanted.remove(shard);
  }

  void rollBackDue(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    fragmented
        .entrySet()
        .removeIf(
            it ->
                transaction
                        .procedure(it.getValue().operation)
                        .filter(op -> !op.ended() && !op.committed())
                        .isEmpty()
                    || !transaction.state().shard(it.getKey()).contents().isFragmented());
    rollBackDue(transaction, wanted);
    rollBackDue(transaction, fragmented);
  }

  private void rollBackDue(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Map<ShardId, Wanted> waits) {
    if (waits.isEmpty()) {
      return;
    }
    long now = term.nanos();
    // A compaction may still be getting on in the reserve, and frees space, so it only gives way.
    boolean isFull = transaction.queued() > 0 && term.storage().space().isFull();
    waits.forEach(
        (shard, flush) -> {
          if (!isFull && transaction.state().shard(shard).phase() == Phase.OPEN) {
            flush.lastPossibleNanos = now;
          } else if (now - flush.lastPossibleNanos >= limitNanos) {
            String why = isFull ? "storage is full" : "shard " + shard.value() + " is offline";
            transaction.cancel(flush.operation, "it has waited too long for a flush: " + why);
          }
        });
  }

  private void want(ShardId shard, ProcedureId operation) {
    Wanted old = wanted.get(shard);
    if (old == null || !old.operation.equals(operation)) {
      wanted.put(shard, new Wanted(operation, term.nanos()));
    }
  }
}
