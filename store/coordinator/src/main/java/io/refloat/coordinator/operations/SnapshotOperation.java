package io.refloat.coordinator.operations;

import io.refloat.environment.ClusterVersion;

/** A procedure that takes, uses or deletes a snapshot. */
public sealed interface SnapshotOperation extends Refusable
    permits CreateSnapshot, DeleteSnapshot, CloneTable, ReplaceRows, CreateBackup, RestoreBackup {
  @Override
  default Refusable storableAt(ClusterVersion version) {
    if (ClusterVersion.V6.isAfter(version)) {
      throw new IllegalArgumentException(
          "that needs cluster version 6, and the cluster is at %s: see 'refloat upgrade status'"
              .formatted(version));
    }
    return this;
  }
}
