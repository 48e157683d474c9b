package io.refloat.coordinator.core;

import io.refloat.backup.BackupLocation;

/**
 * What an operator asked to be copied, to a backup or from one.
 *
 * @param freesTable whether it lets go of its table once it has its snapshot
 */
public record TransferOrder(
    boolean restore,
    String table,
    String backup,
    BackupLocation where,
    long bytesPerSecond,
    boolean freesTable) {

  public TransferOrder freeingTable() {
    return new TransferOrder(restore, table, backup, where, bytesPerSecond, true);
  }

  /**
   * The snapshot that holds the files meanwhile. No request can name it, and its lock lets only one
   * operation use it.
   */
  public String snapshot() {
    return (restore ? "restore:" : "backup:")
        + table
        + (freesTable ? ":%s:%08x".formatted(backup, where.text().hashCode()) : "");
  }
}
