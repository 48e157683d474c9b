/**
 * Drives each shard's {@link io.refloat.coordinator.state.Assignment} towards its goal, and is the
 * only code that opens or closes a shard. It takes no lock, so no procedure can hold it up. All
 * that it keeps can be worked out again from the state, which is how a successor carries on.
 */
package io.refloat.coordinator.assignment;
