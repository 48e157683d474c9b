package io.refloat.coordinator.operations;

import io.refloat.environment.ClusterVersion;

/** A procedure that takes, uses or deletes a snapshot. */
public sealed interface SnapshotOperation extends Refusable
    permits CreateSnapshot,
        KeepSnapshot,
        DeleteSnapshot,
        CloneTable,
        ReplaceRows,
        CreateBackup,
        RestoreBackup {
  @Override
  default Refusable storableAt(ClusterVersion version) {
    return needing(ClusterVersion.V6, version);
  }
}
