/**
 * Everything that is durable, and its formats. A {@link io.refloat.procedure.ledger.Ledger} changes
 * by the same code whether it is live, on a standby or in replay, and runs no procedure's code.
 */
package io.refloat.procedure.ledger;
