package io.refloat.coordinator.format;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.operations.CloneOptions;
import io.refloat.coordinator.operations.CloneTable;
import io.refloat.coordinator.operations.CreateBackup;
import io.refloat.coordinator.operations.CreateSnapshot;
import io.refloat.coordinator.operations.DeleteSnapshot;
import io.refloat.coordinator.operations.KeepSnapshot;
import io.refloat.coordinator.operations.ReplaceRows;
import io.refloat.coordinator.operations.RestoreBackup;
import io.refloat.coordinator.operations.SnapshotOperation;
import io.refloat.coordinator.state.RowKey;
import io.refloat.protocol.snapshot.StoredSnapshotOperation;
import java.util.Optional;

/** The stored form of each {@link SnapshotOperation}: a tag, and one message for all of them. */
final class SnapshotOperationCodec {
  static final int CREATE = 172;
  static final int DELETE = 173;
  static final int CLONE = 174;
  static final int REPLACE = 175;
  static final int KEEP = 197;

  private SnapshotOperationCodec() {}

  static void write(SnapshotOperation operation, StateEncoder out) {
    switch (operation) {
      case CreateSnapshot(var table, var name, long expires, var reached) ->
          write(
              out,
              CREATE,
              of(table, name, CloneOptions.NONE)
                  .setExpiresMicros(expires)
                  .setFlushedBelow(ByteString.copyFrom(reached.bytes())));
      case CreateBackup(var order, int percent) ->
          TransferCodec.writeOperation(out, order, Optional.empty(), percent);
      case RestoreBackup(var order, var age, int percent) ->
          TransferCodec.writeOperation(out, order, age, percent);
      case KeepSnapshot(var name, long expires) ->
          write(out, KEEP, of("", name, CloneOptions.NONE).setExpiresMicros(expires));
      case DeleteSnapshot(var name) -> write(out, DELETE, of("", name, CloneOptions.NONE));
      case CloneTable(var name, var table, var options) ->
          write(out, CLONE, of(table, name, options));
      case ReplaceRows it ->
          write(
              out,
              REPLACE,
              of(it.table(), it.snapshot(), it.options())
                  .setRange(StateWire.range(it.range()))
                  .setUndoable(it.undoable())
                  .setFlushedBelow(ByteString.copyFrom(it.flushedBelow().bytes())));
    }
  }

  private static void write(StateEncoder out, int tag, StoredSnapshotOperation.Builder stored) {
    out.number(tag).bytes(stored.build().toByteArray());
  }

  private static StoredSnapshotOperation.Builder of(
      String table, String snapshot, CloneOptions options) {
    var stored = StoredSnapshotOperation.newBuilder().setTable(table);
    var source =
        stored
            .getSourceBuilder()
            .setName(snapshot)
            .setAcceptsDamage(options.acceptsDamage())
            .setKeepsAllVersions(options.keepsAllVersions());
    options.maxAgeMicros().ifPresent(source::setMaxAgeMicros);
    return stored;
  }

  static SnapshotOperation read(int tag, StateDecoder in) {
    StoredSnapshotOperation stored = in.message(StoredSnapshotOperation.parser());
    String table = stored.getTable();
    String name = stored.getSource().getName();
    CloneOptions options = CloneOptions.of(stored.getSource());
    RowKey reached = StateWire.key(stored.getFlushedBelow());
    return switch (tag) {
      case CREATE -> new CreateSnapshot(table, name, stored.getExpiresMicros(), reached);
      case KEEP -> new KeepSnapshot(name, stored.getExpiresMicros());
      case DELETE -> new DeleteSnapshot(name);
      case CLONE -> new CloneTable(name, table, options);
      case REPLACE ->
          new ReplaceRows(
              table,
              StateWire.range(stored.getRange()),
              name,
              options,
              stored.getUndoable(),
              reached);
      default -> throw StateDecoder.unknown("procedure", tag);
    };
  }
}
