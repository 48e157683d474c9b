package io.refloat.coordinator.detection;

import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Server;
import io.refloat.procedure.Transaction;
import java.time.Duration;

/** Feeds the {@link FailureDetector} during one term, and carries out its verdicts. */
public final class Vigil {
  private static final Duration PROBE_EVERY = Duration.ofMillis(250);

  private final Term term;
  private final FailureDetector detector;
  private long probedNanos;
  private boolean probing;
  private boolean askingCatalog;

  public Vigil(Term term, FailureDetector detector) {
    this.term = term;
    this.detector = detector;
    this.probedNanos = term.nanos();
  }

  /** Follows a server that has joined, become live or died. */
  public void follow(ClusterState state, Incarnation incarnation) {
    if (!state.servers().isLiving(incarnation)) {
      detector.forget(incarnation);
      return;
    }
    Server server = state.servers().get(incarnation);
    if (server.stage() == Server.Stage.JOINING) {
      detector.expect(incarnation);
    } else if (detector.watch(incarnation, server.rack())) {
      new Attendance(term, detector, server).attend();
    }
  }

  public void tick(Transaction<ClusterState, Change, Effect> transaction) {
    FailureDetector.Verdict verdict = detector.tick(term.nanos(), probeOwnLog(transaction));
    verdict
        .dead()
        .forEach((server, cause) -> RecoverServer.declareDead(transaction, server, cause));
    if (detector.isCatalogInQuestion() && !askingCatalog) {
      probeCatalog();
    }
    if (verdict.cutOff()) {
      term.engine().resign("it cannot hear most of the servers");
    }
  }

  /** Evicting a server for want of the catalog helps only if the coordinator can fence it. */
  private void probeCatalog() {
    askingCatalog = true;
    term.inBackground(
        "probe the catalog",
        () -> {
          term.storage().probe();
          return true;
        },
        (transaction, answer) -> {
          if (answer instanceof Answer.Replied) {
            detector.catalogAnswered();
          }
          transaction.after(PROBE_EVERY, _ -> askingCatalog = false);
        });
  }

  /** How long the coordinator's own log has been stalled: an effect waits for an append. */
  private Duration probeOwnLog(Transaction<ClusterState, Change, Effect> transaction) {
    Duration waited = term.environment().since(probedNanos);
    if (probing) {
      return waited;
    }
    if (waited.compareTo(PROBE_EVERY) > 0) {
      probing = true;
      probedNanos = term.nanos();
      transaction.send(new Effect.Start(() -> probing = false));
    }
    return Duration.ZERO;
  }
}
