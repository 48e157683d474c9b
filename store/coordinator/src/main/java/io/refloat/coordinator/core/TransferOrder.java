package io.refloat.coordinator.core;

import io.refloat.backup.BackupLocation;

/** What an operator asked to be copied, to a backup or from one. */
public record TransferOrder(
    boolean restore, String table, String backup, BackupLocation where, long bytesPerSecond) {

  /**
   * The snapshot that holds the files meanwhile. No request can name it, and the table's locks let
   * only one operation use it.
   */
  public String snapshot() {
    return (restore ? "restore:" : "backup:") + table;
  }
}
