/**
 * Brings a dead server's shards back: {@link io.refloat.coordinator.recovery.RecoverServer} is the
 * procedure, and the rest fences its log and has the survivors split it by shard.
 */
package io.refloat.coordinator.recovery;
