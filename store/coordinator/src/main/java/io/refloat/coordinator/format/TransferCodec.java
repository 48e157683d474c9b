package io.refloat.coordinator.format;

import io.refloat.backup.BackupLocation;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.operations.CreateBackup;
import io.refloat.coordinator.operations.RestoreBackup;
import io.refloat.coordinator.operations.SnapshotOperation;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.Transfer;
import io.refloat.protocol.backup.StoredTransfer;
import io.refloat.protocol.backup.StoredTransferOperation;
import java.util.Optional;

/** The stored forms of backups and restores that are under way. */
final class TransferCodec {
  static final int OPERATION = 60;

  private TransferCodec() {}

  static void write(StateEncoder out, Transfer transfer) {
    var stored =
        StoredTransfer.newBuilder()
            .setOperation(transfer.operation())
            .setStage(StoredTransfer.Stage.valueOf(transfer.stage().name()))
            .setAttempt(transfer.attempt())
            .setEpoch(transfer.epoch().value())
            .setBytes(transfer.bytes())
            .setTable(transfer.table())
            .setPercent(transfer.percent())
            .setFailure(transfer.failure());
    out.bytes(stored.build().toByteArray());
  }

  static Transfer read(StateDecoder in) {
    StoredTransfer stored = in.message(StoredTransfer.parser());
    Transfer.Stage stage =
        switch (stored.getStage()) {
          case NEW -> Transfer.Stage.NEW;
          case COPYING -> Transfer.Stage.COPYING;
          case DONE -> Transfer.Stage.DONE;
          case UNRECOGNIZED ->
              throw StateDecoder.unknown("stage of a transfer", stored.getStageValue());
        };
    return new Transfer(
        stored.getOperation(),
        stage,
        stored.getAttempt(),
        new AssignmentEpoch(stored.getEpoch()),
        stored.getBytes(),
        stored.getTable(),
        stored.getPercent(),
        stored.getFailure());
  }

  static void writeOperation(
      StateEncoder out, TransferOrder order, Optional<Long> maxAgeMicros, int percent) {
    var stored =
        StoredTransferOperation.newBuilder()
            .setRestore(order.restore())
            .setTable(order.table())
            .setBackup(order.backup())
            .setWhere(order.where().text())
            .setBytesPerSecond(order.bytesPerSecond())
            .setFreesTable(order.freesTable())
            .setPercent(percent);
    maxAgeMicros.ifPresent(stored::setMaxAgeMicros);
    out.number(OPERATION).bytes(stored.build().toByteArray());
  }

  static SnapshotOperation readOperation(StateDecoder in) {
    StoredTransferOperation stored = in.message(StoredTransferOperation.parser());
    var order =
        new TransferOrder(
            stored.getRestore(),
            stored.getTable(),
            stored.getBackup(),
            new BackupLocation(stored.getWhere()),
            stored.getBytesPerSecond(),
            stored.getFreesTable());
    Optional<Long> age =
        stored.hasMaxAgeMicros() ? Optional.of(stored.getMaxAgeMicros()) : Optional.empty();
    return order.restore()
        ? new RestoreBackup(order, age, stored.getPercent())
        : new CreateBackup(order, stored.getPercent());
  }
}
