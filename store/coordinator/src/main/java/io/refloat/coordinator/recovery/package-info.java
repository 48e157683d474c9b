/**
 * Brings a dead server's shards back: {@link io.refloat.coordinator.recovery.RecoverServer} is the
 * procedure, and {@link io.refloat.coordinator.recovery.WalFencer} fences its log.
 */
package io.refloat.coordinator.recovery;
