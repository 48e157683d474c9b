package io.refloat.coordinator.recovery;

import io.refloat.coordinator.assignment.Leases;
import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.placement.Loads;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FencedLog;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fences the logs of dead servers, and bequeaths each to the shards that it had. */
public final class DeadLogs {
  private static final Logger log = LoggerFactory.getLogger(DeadLogs.class);
  private static final Backoff RETRY = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));

  private final Term term;
  private final Leases leases;
  private final Loads loads;

  public DeadLogs(Term term, Leases leases, Loads loads) {
    this.term = term;
    this.leases = leases;
    this.loads = loads;
  }

  /** Fences the log, and records that it has. */
  public void fence(Incarnation server) {
    fence(server, 1);
  }

  /** Tries until it succeeds: nothing may happen to the server's shards before. */
  private void fence(Incarnation server, int attempt) {
    var path = new StoragePath(StorageLayout.serverLog(server.value()));
    term.inBackground(
        "fence " + path,
        () -> term.storage().fenceLog(path),
        (transaction, answer) -> {
          switch (answer) {
            case Answer.Replied(FencedLog fenced) -> bequeath(transaction, server, fenced);
            case Answer.Failed(Throwable cause) -> {
              log.warn("Cannot fence {} yet: {}", path, cause.toString());
              transaction.after(RETRY.after(attempt), _ -> fence(server, attempt + 1));
            }
          }
        });
  }

  private void bequeath(
      Transaction<ClusterState, Change, Effect> transaction, Incarnation server, FencedLog fenced) {
    List<ShardId> orphans =
        transaction.state().servers().recoveryOf(server).orElseThrow().orphans();
    leases.fenced(orphans);
    // At least 1, so that with no report all weigh the same.
    List<Long> weights =
        orphans.stream().map(shard -> 1 + loads.unflushedBytesOf(server, shard)).toList();
    transaction.change(
        new Change.LogBequeathed(server, fenced.spans(), weights, transaction.wallMicros()));
  }
}
