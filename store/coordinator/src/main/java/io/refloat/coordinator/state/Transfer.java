package io.refloat.coordinator.state;

/**
 * How far a backup or a restore has come. There is one only while its operation is live.
 *
 * @param attempt the backup's, or empty until that is settled
 * @param epoch that of the folder into which a restore copies, which the sweep leaves alone
 * @param bytes those for which a restore has been admitted; 0 if an older coordinator has dropped
 *     them
 * @param table that which those bytes are for, from version 13, or empty
 * @param failure empty, unless a coordinator of version 8 or before recorded why it will cancel it
 */
public record Transfer(
    long operation,
    Stage stage,
    String attempt,
    AssignmentEpoch epoch,
    long bytes,
    String table,
    int percent,
    String failure) {
  /** A backup's header is stored before it leaves {@code NEW}, and never again. */
  public enum Stage {
    NEW,
    COPYING,
    DONE
  }

  /** Is woken by each change. */
  public record Key(long operation) {}

  public static Transfer of(long operation) {
    return new Transfer(operation, Stage.NEW, "", AssignmentEpoch.NONE, 0, "", 0, "");
  }

  public Transfer withAttempt(String settled, AssignmentEpoch folder) {
    return new Transfer(operation, stage, settled, folder, bytes, table, percent, failure);
  }

  public Transfer claiming(long room, String forTable) {
    return new Transfer(operation, stage, attempt, epoch, room, forTable, percent, failure);
  }

  public Transfer at(Stage next, int percentDone) {
    return new Transfer(operation, next, attempt, epoch, bytes, table, percentDone, failure);
  }
}
