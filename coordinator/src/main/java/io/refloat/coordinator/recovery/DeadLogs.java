package io.refloat.coordinator.recovery;

import io.refloat.coordinator.assignment.Leases;
import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.placement.Loads;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FencedLog;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the logs of dead servers, and hands each on: to its heirs, or to the {@link Splitters}.
 */
public final class DeadLogs {
  private static final Logger log = LoggerFactory.getLogger(DeadLogs.class);
  private static final Backoff RETRY = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));

  private final Term term;
  private final Leases leases;
  private final Splitters splitters;
  private final Loads loads;
  private final RecoveryDesign design;
  private final Map<Incarnation, FencedLog> fenced = new HashMap<>();

  public DeadLogs(
      Term term, Leases leases, Splitters splitters, Loads loads, RecoveryDesign design) {
    this.term = term;
    this.leases = leases;
    this.splitters = splitters;
    this.loads = loads;
    this.design = design;
  }

  /** Fences the log, and records that it has. */
  public void fence(Incarnation server) {
    fence(
        server,
        1,
        (transaction, result) -> transaction.change(handOn(transaction, server, result)));
  }

  private Change handOn(
      Transaction<ClusterState, Change, Effect> transaction, Incarnation server, FencedLog result) {
    return switch (design) {
      case STORAGE -> {
        fenced.put(server, result);
        yield new Change.LogFenced(server, transaction.wallMicros());
      }
      case HEIRS -> {
        // At least 1, so that with no report all weigh the same.
        List<Long> weights =
            transaction.state().servers().recoveryOf(server).orElseThrow().orphans().stream()
                .map(shard -> 1 + loads.unflushedBytesOf(server, shard))
                .toList();
        yield new Change.LogBequeathed(server, result.spans(), weights, transaction.wallMicros());
      }
    };
  }

  /** Splits the log. If a predecessor fenced it, fencing it again tells us what it holds. */
  public void split(Incarnation server) {
    FencedLog known = fenced.remove(server);
    if (known == null) {
      fence(server, 1, (transaction, result) -> splitters.begin(transaction, server, result));
    } else {
      term.engine().post(transaction -> splitters.begin(transaction, server, known));
    }
  }

  /** Tries until it succeeds: nothing may happen to the server's shards before. */
  private void fence(
      Incarnation server,
      int attempt,
      BiConsumer<Transaction<ClusterState, Change, Effect>, FencedLog> then) {
    var path = new StoragePath(StorageLayout.serverLog(server.value()));
    term.inBackground(
        "fence " + path,
        () -> term.storage().fenceLog(path),
        (transaction, answer) -> {
          switch (answer) {
            case Answer.Replied(FencedLog result) -> {
              leases.fenced(
                  transaction.state().servers().recoveryOf(server).orElseThrow().orphans());
              then.accept(transaction, result);
            }
            case Answer.Failed(Throwable cause) -> {
              log.warn("Cannot fence {} yet: {}", path, cause.toString());
              transaction.after(RETRY.after(attempt), _ -> fence(server, attempt + 1, then));
            }
          }
        });
  }
}
