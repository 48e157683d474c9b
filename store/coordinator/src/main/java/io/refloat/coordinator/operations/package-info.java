/**
 * What operators can ask for: one procedure in each file. A procedure never opens or closes a shard
 * itself. It says what it wants, through {@link io.refloat.coordinator.operations.ShardSteps}, and
 * waits; so a server may die at any step, and the procedure merely waits longer.
 */
package io.refloat.coordinator.operations;
