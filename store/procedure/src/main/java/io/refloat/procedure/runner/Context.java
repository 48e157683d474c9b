package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.log.ProcedureStore;

/** What all parts of one runner share. */
record Context<S, C, E>(
    Environment environment,
    ProcedureStore<S, C, E> archive,
    RunnerSettings settings,
    RunnerCounters counters) {}
