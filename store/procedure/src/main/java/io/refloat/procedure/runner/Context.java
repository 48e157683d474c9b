package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.log.GenerationFence;
import io.refloat.procedure.log.ProcedureStore;
import io.refloat.procedure.state.EngineState;

/** What all parts of one runner share. */
record Context<S, C, E>(
    Environment environment,
    ProcedureStore<S, C, E> archive,
    RunnerSettings settings,
    RunnerCounters counters) {
  /** It waits for a slow log for less long than a standby would for the taker. */
  GenerationFence fence() {
    return new GenerationFence(archive, settings.timeouts().takeover().dividedBy(3));
  }

  boolean mayTwinLog(EngineState<S, C, E> ledger) {
    return archive.domain().mayTwinLog(ledger.state());
  }
}
