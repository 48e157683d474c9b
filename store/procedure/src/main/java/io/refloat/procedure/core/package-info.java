/**
 * What the active process decides. It has no thread, clock, randomness or I/O: work and the time go
 * in to {@link io.refloat.procedure.core.ProcedureExecutor}, and batches of records, effects and
 * replies come out.
 */
package io.refloat.procedure.core;
