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
import io.refloat.procedure.View;
import io.refloat.storage.StorageSpace;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Rolls back an operation that waits for a flush or compaction which cannot be done: the shard is
 * offline, or storage is full. It would keep its locks, and so hold up the drop that might cure
 * that.
 */
final class StalledFlushes {
  private static final Set<String> DELETIONS =
      Set.of("alter_table", "truncate_table", "delete_range");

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
    // A compaction may still be getting on in the reserve, and frees space, so it only gives way.
    boolean anyWaits = transaction.queued() > 0;
    rollBackDue(transaction, wanted, it -> anyWaits || deletes(transaction, it));
    rollBackDue(transaction, fragmented, _ -> anyWaits);
  }

  /** Its submitter may be trying to make room, and must hear what would. */
  private static boolean deletes(View<ClusterState> view, ProcedureId operation) {
    return view.procedure(operation).filter(it -> DELETIONS.contains(it.kind())).isPresent();
  }

  private void rollBackDue(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      Map<ShardId, Wanted> waits,
      Predicate<ProcedureId> endsOnFullDisks) {
    if (waits.isEmpty()) {
      return;
    }
    long now = term.nanos();
    boolean areDisksFull = term.storage().space().isFull();
    waits.forEach(
        (shard, flush) -> {
          boolean isFull = areDisksFull && endsOnFullDisks.test(flush.operation);
          if (!isFull && transaction.state().shard(shard).phase() == Phase.OPEN) {
            flush.lastPossibleNanos = now;
          } else if (now - flush.lastPossibleNanos >= limitNanos) {
            String why =
                isFull
                    ? "storage is full; " + StorageSpace.WAY_OUT
                    : "shard " + shard.value() + " is offline";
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
