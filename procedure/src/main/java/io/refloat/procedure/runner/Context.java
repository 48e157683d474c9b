package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.log.Archive;

/** What all parts of one runner share. */
record Context<S, C, E>(
    Environment environment,
    Archive<S, C, E> archive,
    RunnerSettings settings,
    Counters counters) {}
