package io.refloat.coordinator.detection;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.Metrics;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Declares servers dead, and tells the operator why. */
public final class Evictions {
  private static final Logger log = LoggerFactory.getLogger(Evictions.class);

  /** More than the recoveries that the state remembers, unless very many are running. */
  private static final int DETECTION_TIMES_KEPT = 1_000;

  private final Metrics metrics;
  private final SequencedMap<IncarnationId, Duration> detectionTimes = new LinkedHashMap<>();

  public Evictions(Metrics metrics) {
    this.metrics = metrics;
    Stream.of(DeathCause.values()).forEach(this::counterOf);
  }

  /** Does nothing if the server is dead already. */
  public void evict(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      DeathCause cause,
      String evidence) {
    if (!transaction.state().servers().isLiving(server)) {
      return;
    }
    ServerState dead = transaction.state().servers().get(server);
    RecoverServer.declareDead(transaction, server, cause.text, cause.provesCrash());
    // Not before it is durable: a deposed coordinator's verdicts come to nothing.
    transaction.send(
        new Effect.Start(
            () -> {
              log.warn("Recovering {}: {} ({})", dead, cause.text, evidence);
              counterOf(cause).increment();
            }));
  }

  /** For how long a server that was evicted in this term had shown its symptom, or else zero. */
  public Duration detectionTimeOf(IncarnationId server) {
    return detectionTimes.getOrDefault(server, Duration.ZERO);
  }

  void evict(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      FailureDetector.Diagnosis why) {
    detectionTimes.putIfAbsent(server, why.lasted());
    if (detectionTimes.size() > DETECTION_TIMES_KEPT) {
      detectionTimes.pollFirstEntry();
    }
    evict(transaction, server, why.cause(), why.evidence());
  }

  private Metrics.Counter counterOf(DeathCause cause) {
    return metrics.counter(
        "refloat_evictions_total", "Servers that were declared dead.", "cause", cause.label());
  }
}
