package io.refloat.coordinator.api;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterHistory;
import io.refloat.coordinator.state.ClusterHistory.Silence;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.inspection.Overview;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Counts offline shards as they change, for this term's chart. It also records each time for which
 * shards were on silent servers, since that may end in no recovery and would leave no trace after a
 * takeover. It belongs to the core's thread.
 */
public final class OutageRecorder {
  private final OfflineHistory history = new OfflineHistory();
  private final FailureDetector detector;
  private final long lateMicros;
  private @Nullable Availability counted;

  public OutageRecorder(FailureDetector detector, Timeouts timeouts) {
    this.detector = detector;
    this.lateMicros = timeouts.late().toNanos() / 1_000;
  }

  public void shardChanged() {
    counted = null;
  }

  /** Counts again if anything has changed, at a cost that does not grow with the shards. */
  public void sample(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    var now = Availability.of(transaction.state(), detector);
    if (now.equals(counted)) {
      return;
    }
    counted = now;
    history.record(transaction.wallMicros(), now.offlineShards());
    if (now.unconfirmedShards() == 0) {
      changedSilence(now, transaction.wallMicros())
          .ifPresent(
              it -> transaction.change(new ClusterChange.HistoryRecorded(ClusterHistory.of(it))));
    }
  }

  private Optional<Silence> changedSilence(Availability now, long micros) {
    int shards = now.shardsOnSilentServers();
    Optional<Silence> ongoing = now.state().history().ongoingSilence();
    if (shards == 0) {
      return ongoing.map(it -> new Silence(it.startMicros(), micros, it.shards()));
    }
    Silence before = ongoing.orElse(new Silence(micros - lateMicros, 0, 0));
    return shards > before.shards()
        ? Optional.of(new Silence(before.startMicros(), 0, shards))
        : Optional.empty();
  }

  void addTo(Overview.Builder overview, ClusterState state) {
    history.addTo(overview);
    for (Silence it : state.history().silences()) {
      overview
          .addSilencesBuilder()
          .setStartMicros(it.startMicros())
          .setEndMicros(it.endMicros())
          .setShards(it.shards());
    }
  }
}
