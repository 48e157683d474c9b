package io.refloat.coordinator.detection;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.procedure.Transaction;
import java.time.Duration;

/** Feeds the {@link FailureDetector} during one term, and carries out its verdicts. */
public final class LivenessMonitor {
  private final Term term;
  private final FailureDetector detector;
  private final Evictions evictions;
  private long probedNanos;
  private long catalogAnsweredNanos;
  private boolean probing;
  private boolean askingCatalog;

  public LivenessMonitor(Term term, FailureDetector detector, Evictions evictions) {
    this.term = term;
    this.detector = detector;
    this.evictions = evictions;
    this.probedNanos = term.nanos();
  }

  /** Follows a server that has joined, become live or died. */
  public void follow(ClusterState state, IncarnationId incarnation) {
    if (!state.servers().isLiving(incarnation)) {
      detector.forget(incarnation);
      return;
    }
    ServerState server = state.servers().get(incarnation);
    if (server.stage() == ServerState.Stage.JOINING) {
      detector.expect(incarnation, server.rack());
    } else if (detector.watch(incarnation, server.rack())) {
      new LivenessProbe(term, detector, evictions, server).attend();
    }
  }

  public void tick(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    FailureDetector.Verdict verdict =
        detector.tick(term.nanos(), probeOwnLog(transaction), probeOwnCatalog());
    verdict
        .dead()
        .forEach(
            (server, why) -> {
              // Without shards such a server harms nobody, and would only join and be evicted
              // again.
              if (!why.cause().outlastsJoining()
                  || !transaction.state().shardsOn(server).isEmpty()) {
                evictions.evict(transaction, server, why);
              }
            });
    if (verdict.cutOff()) {
      term.engine().resign("it cannot hear, or cannot call, most of the servers");
    }
  }

  /**
   * How long the catalog has not answered the coordinator. Evicting a server for want of it helps
   * only if the coordinator can fence that server; until then, there is no need to ask.
   */
  private Duration probeOwnCatalog() {
    if (!detector.isCatalogInQuestion()) {
      catalogAnsweredNanos = term.nanos();
    } else if (!askingCatalog) {
      askCatalog();
    }
    return term.environment().since(catalogAnsweredNanos);
  }

  private void askCatalog() {
    askingCatalog = true;
    term.inBackground(
        "probe the catalog",
        () -> {
          term.storage().probe();
          return true;
        },
        (transaction, answer) -> {
          if (answer instanceof CallResult.Replied) {
            catalogAnsweredNanos = term.nanos();
          }
          transaction.after(term.timeouts().heartbeat(), _ -> askingCatalog = false);
        });
  }

  /** How long the coordinator's own log has been stalled: an effect waits for an append. */
  private Duration probeOwnLog(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    Duration waited = term.environment().since(probedNanos);
    if (probing) {
      return waited;
    }
    if (waited.compareTo(term.timeouts().heartbeat()) > 0) {
      probing = true;
      probedNanos = term.nanos();
      transaction.send(new Effect.Start(() -> probing = false));
    }
    return Duration.ZERO;
  }
}
