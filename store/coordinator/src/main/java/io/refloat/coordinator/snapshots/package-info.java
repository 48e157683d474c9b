/**
 * Moves the parts of snapshots between the coordinator's memory and manifests in shared storage.
 * Nothing here blocks the core's thread, and nothing counts until it is recorded.
 */
package io.refloat.coordinator.snapshots;
