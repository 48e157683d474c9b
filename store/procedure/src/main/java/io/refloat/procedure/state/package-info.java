/**
 * Everything that is durable, and its formats. A {@link io.refloat.procedure.state.EngineState}
 * changes by the same code whether it is live, on a standby or in replay, and runs no procedure's
 * code.
 */
package io.refloat.procedure.state;
