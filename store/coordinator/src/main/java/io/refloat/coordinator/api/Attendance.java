package io.refloat.coordinator.api;

import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.Callbacks;
import io.refloat.procedure.Engine;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.View;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Cancels an attended operation once its submitter no longer asks about it. That has then died, and
 * the caller for whom that acted has been given an error.
 */
final class Attendance {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Looks are counted, and not seconds, so that a pause of this process cancels nothing. */
  private static final int MOST_LOOKS_IN_VAIN = 5;

  private final Engine<ClusterState, ClusterChange, ?> engine;
  private final Map<ProcedureId, Integer> looksInVain = new ConcurrentHashMap<>();

  Attendance(Engine<ClusterState, ClusterChange, ?> engine) {
    this.engine = engine;
    engine.post(view -> view.attended().forEach(this::require));
  }

  void require(ProcedureId id) {
    if (looksInVain.put(id, 0) == null) {
      lookLater(id);
    }
  }

  void noteAskedAbout(ProcedureId id) {
    looksInVain.replace(id, 0);
    engine.post(it -> it.confirmAttended(id));
  }

  private void lookLater(ProcedureId id) {
    Callbacks.whenDone(
        engine.watch(id, LOOK_EVERY, view -> hasEnded(view, id), view -> hasEnded(view, id)),
        (ended, failure) -> {
          if (Boolean.TRUE.equals(ended)) {
            looksInVain.remove(id);
          } else if (failure == null
              && looksInVain.merge(id, 1, Integer::sum) < MOST_LOOKS_IN_VAIN) {
            lookLater(id);
          } else {
            looksInVain.remove(id);
            engine.post(it -> it.cancel(id, "its submitter no longer waits for it"));
          }
        });
  }

  private static boolean hasEnded(View<ClusterState> view, ProcedureId id) {
    return view.procedure(id).map(ProcedureStatus::ended).orElse(true);
  }
}
