package io.refloat.coordinator.upgrade;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.VersionRecord;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionGate;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.admin.UpgradeStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes the recorded version on, once it is durable: to this process's gate, from which servers
 * hear it with each heartbeat, and to shared storage, which tells its own nodes.
 */
public record VersionAnnouncer(Term term, VersionSurvey survey, ClusterVersion firstVersion) {
  /**
   * Comes first in a term, and returns why this build cannot lead the cluster, if so. It raises a
   * cluster that was stopped at an older version, so all that follows may assume the oldest that
   * runs.
   */
  public Optional<String> begin(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    VersionRecord found = transaction.state().version();
    VersionGate gate = term.network().version();
    ClusterVersion active = found.active().max(ClusterVersion.OLDEST_RUNNING);
    if (!gate.learn(active)) {
      return Optional.of(gate.supported().mismatch("this coordinator", active));
    }
    if (active.isAfter(found.active())) {
      ClusterVersion first = transaction.state().isNew() ? firstVersion : active;
      // A coordinator of an older build that is still running stops at this record.
      transaction.change(new ClusterChange.VersionRecorded(new VersionRecord(first, true)));
    }
    ClusterVersion recorded = transaction.state().version().active();
    transaction.send(new Effect.Start(() -> passOn(recorded)));
    return Optional.empty();
  }

  /** Every term does this, since the one that founded the cluster may have ended too soon. */
  private void passOn(ClusterVersion version) {
    activate(version)
        .exceptionally(
            _ -> {
              term.engine().post(it -> it.after(term.timeouts().heartbeat(), _ -> passOn(version)));
              return null;
            });
  }

  private CompletableFuture<@Nullable Void> activate(ClusterVersion version) {
    term.network().version().learn(version);
    return CompletableFuture.runAsync(
        () -> term.storage().activate(version),
        work -> term.environment().start("activate-version", work));
  }

  /** Goes on until every node that is up has heard. The others hear when they are back. */
  public void announce(ClusterVersion version) {
    activate(version)
        .thenCompose(_ -> survey.take())
        .handle(
            (status, failure) ->
                failure == null
                    && status.getNodesList().stream().noneMatch(it -> hasYetToHear(it, version)))
        .thenAccept(heard -> term.engine().post(transaction -> end(transaction, version, heard)));
  }

  private void end(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      ClusterVersion version,
      boolean allHaveHeard) {
    if (!transaction.state().version().equals(new VersionRecord(version, false))) {
      return;
    }
    if (allHaveHeard) {
      transaction.change(new ClusterChange.VersionRecorded(new VersionRecord(version, true)));
    } else {
      transaction.after(term.timeouts().heartbeat(), _ -> announce(version));
    }
  }

  /** Standbys read it in the log, and a node that lacks it will never hear. */
  private static boolean hasYetToHear(UpgradeStatus.Node node, ClusterVersion version) {
    return !node.getRole().equals("coordinator")
        && NodeVersions.supportedBy(node.getVersion()).contains(version)
        && node.getVersion().getActive() < version.number();
  }
}
