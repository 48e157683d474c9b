package io.refloat.coordinator.format;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.operations.AttachFiles;
import io.refloat.coordinator.operations.StageFiles;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.LoadStamps;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.StagedLoad;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.bulkload.StoredAttachFiles;
import io.refloat.protocol.bulkload.StoredLoad;
import io.refloat.protocol.bulkload.StoredLoadChange;
import io.refloat.protocol.bulkload.StoredStageFiles;
import io.refloat.protocol.control.SortedFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The stored forms of a bulk load, its changes and its two operations. */
final class LoadCodec {
  static final int CHANGE = 195;
  static final int STAGE = 195;
  static final int ATTACH = 196;

  private LoadCodec() {}

  static void write(StateEncoder out, StagedLoad load) {
    var stored =
        StoredLoad.newBuilder()
            .setId(load.id())
            .setSchema(StateWire.schema(load.schema()))
            .setFolderEpoch(load.folder().value())
            .setRenewedMillis(load.renewed().toMillis())
            .setPercent(load.percent())
            .setSealed(load.sealed());
    load.stamps().all().forEach(it -> stored.addStamps(StateWire.stamp(it)));
    out.messageInParts(
        Iterables.concat(
            List.of(stored.build()),
            Iterables.transform(
                load.files(), it -> StoredLoad.newBuilder().addFiles(encode(it)).build())));
  }

  static StagedLoad read(StateDecoder in) {
    var stored = StoredLoad.newBuilder();
    var files = new ArrayList<SortedFileRef>();
    in.messageInParts(
        StoredLoad.parser(),
        part -> {
          part.getFilesList().forEach(it -> files.add(StateWire.file(it)));
          stored.mergeFrom(part).clearFiles();
        });
    return new StagedLoad(
        stored.getId(),
        StateWire.schema(stored.getSchema()),
        new AssignmentEpoch(stored.getFolderEpoch()),
        Duration.ofMillis(stored.getRenewedMillis()),
        stored.getPercent(),
        stored.getSealed(),
        new LoadStamps(stored.getStampsList().stream().map(StateWire::stamp).toList()),
        files);
  }

  static void writeChange(StateEncoder out, ClusterChange.OfLoad change) {
    var stored = StoredLoadChange.newBuilder().setLoad(change.load());
    switch (change) {
      case ClusterChange.LoadBegun(_, var table, var clock) ->
          stored.getBegunBuilder().setTableId(table.value()).setClockMillis(clock.toMillis());
      case ClusterChange.LoadRenewed(_, var clock, int percent) ->
          stored.getRenewedBuilder().setClockMillis(clock.toMillis()).setPercent(percent);
      case ClusterChange.FileStaged(_, var file) -> stored.setStaged(encode(file));
      case ClusterChange.LoadSealed(_, var files) -> stored.getSealedBuilder().addAllFiles(files);
      case ClusterChange.LoadStamped(_, var stamp) -> stored.setStamped(StateWire.stamp(stamp));
      case ClusterChange.LoadAttached _ -> stored.setAttached(true);
      case ClusterChange.LoadDiscarded _ -> stored.setDiscarded(true);
    }
    out.number(CHANGE).bytes(stored.build().toByteArray());
  }

  static ClusterChange readChange(StateDecoder in) {
    StoredLoadChange stored = in.message(StoredLoadChange.parser());
    long id = stored.getLoad();
    return switch (stored.getKindCase()) {
      case BEGUN ->
          new ClusterChange.LoadBegun(
              id,
              new TableId(stored.getBegun().getTableId()),
              Duration.ofMillis(stored.getBegun().getClockMillis()));
      case RENEWED ->
          new ClusterChange.LoadRenewed(
              id,
              Duration.ofMillis(stored.getRenewed().getClockMillis()),
              stored.getRenewed().getPercent());
      case STAGED -> new ClusterChange.FileStaged(id, StateWire.file(stored.getStaged()));
      case SEALED ->
          new ClusterChange.LoadSealed(id, List.copyOf(stored.getSealed().getFilesList()));
      case STAMPED -> new ClusterChange.LoadStamped(id, StateWire.stamp(stored.getStamped()));
      case ATTACHED -> new ClusterChange.LoadAttached(id);
      case DISCARDED -> new ClusterChange.LoadDiscarded(id);
      case KIND_NOT_SET -> throw StateDecoder.unknown("change of a bulk load", 0);
    };
  }

  static void writeStage(StateEncoder out, StageFiles operation) {
    var stored =
        StoredStageFiles.newBuilder()
            .setTable(operation.table())
            .setFiles(operation.files())
            .setPercent(operation.percent());
    out.number(STAGE).bytes(stored.build().toByteArray());
  }

  static StageFiles readStage(StateDecoder in) {
    StoredStageFiles stored = in.message(StoredStageFiles.parser());
    return new StageFiles(stored.getTable(), stored.getFiles(), stored.getPercent());
  }

  static void writeAttach(StateEncoder out, AttachFiles operation) {
    var stored =
        StoredAttachFiles.newBuilder()
            .setTable(operation.table())
            .setLoad(operation.load())
            .addAllFiles(operation.files())
            .setRange(StateWire.range(operation.range()))
            .setReached(ByteString.copyFrom(operation.reached().bytes()))
            .setClosing(operation.closing());
    out.number(ATTACH).bytes(stored.build().toByteArray());
  }

  static AttachFiles readAttach(StateDecoder in) {
    StoredAttachFiles stored = in.message(StoredAttachFiles.parser());
    return new AttachFiles(
        stored.getTable(),
        stored.getLoad(),
        List.copyOf(stored.getFilesList()),
        StateWire.range(stored.getRange()),
        StateWire.key(stored.getReached()),
        stored.getClosing());
  }

  private static SortedFile encode(SortedFileRef file) {
    return StateWire.located(file).setRange(StateWire.range(file.range())).build();
  }
}
