package io.refloat.coordinator.operations;

/** A procedure that takes, uses or deletes a snapshot. */
public sealed interface SnapshotOperation extends Refusable
    permits CreateSnapshot,
        KeepSnapshot,
        DeleteSnapshot,
        CloneTable,
        ReplaceRows,
        CreateBackup,
        RestoreBackup {}
