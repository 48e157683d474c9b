package io.refloat.coordinator.detection;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterHistory;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.Metrics;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Declares servers dead, and tells the operator why. */
public final class Evictions {
  private static final Logger log = LoggerFactory.getLogger(Evictions.class);

  private final Metrics metrics;
  private final FailureDetector detector;
  private final LongSupplier nanos;
  private final RecoveryStarter recovery;

  /** Records a server's death, and begins to bring its shards back. */
  public interface RecoveryStarter {
    void declareDead(
        Transaction<ClusterState, ClusterChange, Effect> transaction,
        IncarnationId server,
        String cause,
        boolean crashed);
  }

  public Evictions(
      Metrics metrics, FailureDetector detector, LongSupplier nanos, RecoveryStarter recovery) {
    this.recovery = recovery;
    this.detector = detector;
    this.nanos = nanos;
    this.metrics = metrics;
    Stream.of(DeathCause.values()).forEach(this::counterOf);
  }

  /** Does nothing if the server is dead already. */
  public void evict(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      DeathCause cause,
      String evidence) {
    evict(transaction, server, new Diagnosis(cause, Duration.ZERO, evidence));
  }

  void evict(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      Diagnosis why) {
    if (!transaction.state().servers().isLiving(server)) {
      return;
    }
    ServerState dead = transaction.state().servers().get(server);
    DeathCause cause = why.cause();
    var detection =
        new ClusterHistory.Detection(
            server,
            why.lasted().toNanos() / 1_000,
            detector.wasSeenAlive(server, nanos.getAsLong()));
    recovery.declareDead(transaction, server, cause.text, cause.provesCrash());
    transaction.change(new ClusterChange.HistoryRecorded(ClusterHistory.of(detection)));
    // Not before it is durable: a deposed coordinator's verdicts come to nothing.
    transaction.send(
        new Effect.Start(
            () -> {
              log.warn("Recovering {}: {} ({})", dead, cause.text, why.evidence());
              counterOf(cause).increment();
            }));
  }

  private Metrics.Counter counterOf(DeathCause cause) {
    return metrics.counter(
        "refloat_evictions_total", "Servers that were declared dead.", "cause", cause.label());
  }
}
