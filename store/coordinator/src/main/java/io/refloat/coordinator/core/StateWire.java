package io.refloat.coordinator.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.FormerLimitsDescriptor;
import io.refloat.coordinator.state.LoadStamps;
import io.refloat.coordinator.state.ReturnedRowsDescriptor;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TableSettings;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.protocol.PackedOpens;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.bulkload.LoadStamp;
import io.refloat.protocol.control.Bequest;
import io.refloat.protocol.control.ManifestPlace;
import io.refloat.protocol.control.Open;
import io.refloat.protocol.control.PackedOpen;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.table.FamilySchema;
import io.refloat.protocol.table.FormerLimits;
import io.refloat.protocol.table.TableSchema;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.Locator;
import java.util.List;
import java.util.Optional;

/** Turns the state's values into the protocol's messages, and back. */
public final class StateWire {
  private static final int MAX_LOCATOR_BYTES = 1 << 10;

  private StateWire() {}

  public static RowKey key(ByteString bytes) {
    return RowKey.decoded(bytes.toByteArray());
  }

  public static RowKeyRange range(io.refloat.protocol.table.KeyRange range) {
    return new RowKeyRange(key(range.getStart()), key(range.getEnd()));
  }

  public static io.refloat.protocol.table.KeyRange range(RowKeyRange range) {
    return io.refloat.protocol.table.KeyRange.newBuilder()
        .setStart(ByteString.copyFrom(range.start().bytes()))
        .setEnd(ByteString.copyFrom(range.end().bytes()))
        .build();
  }

  public static SortedFileRef file(io.refloat.protocol.control.SortedFile file) {
    return new SortedFileRef(
        file.getPath(), file.getBytes(), range(file.getRange()), locator(file.getLocator()));
  }

  public static LoadStamps.Stamp stamp(LoadStamp stamp) {
    return new LoadStamps.Stamp(range(stamp.getRows()), stamp.getMicros(), stamp.getFloorMicros());
  }

  public static LoadStamp stamp(LoadStamps.Stamp stamp) {
    return LoadStamp.newBuilder()
        .setRows(range(stamp.rows()))
        .setMicros(stamp.micros())
        .setFloorMicros(stamp.floorMicros())
        .build();
  }

  /** One of absurd size is not kept, which costs only a lookup. */
  public static Locator locator(ByteString bytes) {
    return bytes.size() > MAX_LOCATOR_BYTES ? Locator.NONE : Locator.fromBytes(bytes.toByteArray());
  }

  public static TableSchema schema(TableDescriptor schema) {
    return schema(schema, schema.settings());
  }

  /** For servers and the followers of a map, who have no use for attributes. */
  public static TableSchema schemaToServe(TableDescriptor schema) {
    return schema(schema, schema.settings().withoutAttributes());
  }

  private static TableSchema schema(TableDescriptor schema, TableSettings settings) {
    var message =
        TableSchema.newBuilder()
            .setId(schema.table().value())
            .setLastFamilyId(schema.lastFamilyId())
            .setName(schema.name())
            .setVersion(schema.version())
            .setGranularity(schema.granularity())
            .setHasOwnTokens(schema.hasOwnTokens())
            .addAllInheritedSteps(TimeWire.encodeInherited(schema.inherited()))
            .setAddedShiftMicros(schema.inherited().addedShiftMicros());
    if (!settings.equals(TableSettings.NONE)) {
      message.setSettings(SettingsWire.encode(settings));
    }
    for (FamilyDescriptor family : schema.families()) {
      var added =
          message
              .addFamiliesBuilder()
              .setId(family.id())
              .setName(family.name())
              .setMaxVersions(family.maxVersions())
              .setMaxAgeMicros(family.maxAgeMicros());
      added.addAllFormer(encode(family.former()));
      for (ReturnedRowsDescriptor returned : family.returned()) {
        added
            .addReturnedBuilder()
            .setRows(range(returned.rows()))
            .addAllFormer(encode(returned.former()))
            .setLeftEpoch(returned.leftEpoch())
            .setReturnedEpoch(returned.returnedEpoch());
      }
    }
    return message.build();
  }

  public static TableDescriptor schema(TableSchema message) {
    return new TableDescriptor(
        new TableId(message.getId()),
        message.getName(),
        message.getVersion(),
        message.getFamiliesList().stream().map(StateWire::family).toList(),
        message.getLastFamilyId(),
        message.getGranularity(),
        TimeWire.decodeInherited(message),
        message.getHasOwnTokens(),
        SettingsWire.decode(message.getSettings()));
  }

  private static FamilyDescriptor family(FamilySchema message) {
    List<ReturnedRowsDescriptor> returned =
        message.getReturnedList().stream()
            .map(
                it ->
                    new ReturnedRowsDescriptor(
                        range(it.getRows()),
                        decode(it.getFormerList()),
                        it.getLeftEpoch(),
                        it.getReturnedEpoch()))
            .toList();
    return new FamilyDescriptor(
        message.getId(),
        message.getName(),
        message.getMaxVersions(),
        message.getMaxAgeMicros(),
        decode(message.getFormerList()),
        returned);
  }

  private static List<FormerLimits> encode(List<FormerLimitsDescriptor> former) {
    return former.stream()
        .map(
            it ->
                FormerLimits.newBuilder()
                    .setVersion(it.version())
                    .setMaxVersions(it.maxVersions())
                    .setMaxAgeMicros(it.maxAgeMicros())
                    .setEndedMicros(it.endedMicros())
                    .build())
        .toList();
  }

  private static List<FormerLimitsDescriptor> decode(List<FormerLimits> former) {
    return former.stream()
        .map(
            it ->
                new FormerLimitsDescriptor(
                    it.getVersion(),
                    it.getMaxVersions(),
                    it.getMaxAgeMicros(),
                    it.getEndedMicros()))
        .toList();
  }

  public static ManifestPlace place(CheckpointRef.Place place) {
    return ManifestPlace.newBuilder()
        .setFile(place.file())
        .setLocator(place.locator())
        .setOffset(place.offset())
        .setBytes(place.bytes())
        .setTailEntry(place.tailEntry())
        .build();
  }

  public static io.refloat.protocol.control.DeadLog deadLog(
      FencedWalState log, List<ServerState> splitters) {
    var message =
        io.refloat.protocol.control.DeadLog.newBuilder().setIncarnation(log.server().value());
    for (Span span : log.tail()) {
      message
          .addTailBuilder()
          .setFirstEntry(span.first())
          .setEndEntry(span.end())
          .setBytes(span.bytes())
          .setLocator(ByteString.copyFrom(span.locator().toBytes()));
    }
    for (ServerState splitter : splitters) {
      message
          .addSplittersBuilder()
          .setIncarnation(splitter.incarnation().value())
          .setAddress(splitter.address().toString());
    }
    return message.build();
  }

  /** All that a server needs in order to open a shard. */
  public static Open open(ShardState shard) {
    return open(shard, shard.contents().files());
  }

  /** The same with only these of its files. */
  public static Open open(ShardState shard, List<SortedFileRef> files) {
    var whole = range(shard.range());
    var open =
        Open.newBuilder()
            .setTableId(shard.table().value())
            .setRange(whole)
            .setFilesLostThroughEpoch(shard.contents().filesLostThrough().value());
    for (SortedFileRef file : files) {
      open.addFiles(
          located(file)
              .setGivenUp(file.givenUp())
              .setCleared(file.cleared())
              .setRange(file.range().equals(shard.range()) ? whole : range(file.range())));
    }
    shard
        .contents()
        .bequests()
        .forEach(bequest -> open.addBequests(bequest(bequest, shard.range())));
    return open.build();
  }

  /** The same in few bytes and with no locators, if it is a usual orphan. */
  public static Optional<PackedOpen> packedOpen(ShardState shard) {
    List<UnflushedWalRef> bequests = shard.contents().bequests();
    if (bequests.size() != 1
        || bequests.getFirst().cleared()
        || !bequests.getFirst().range().equals(shard.range())) {
      return Optional.empty();
    }
    UnflushedWalRef bequest = bequests.getFirst();
    var open =
        PackedOpen.newBuilder()
            .setTableId(shard.table().value())
            .setRange(range(shard.range()))
            .setDeadIncarnation(bequest.server().value())
            .setEpoch(bequest.epoch().value())
            .setFlushedThrough(bequest.flushedThrough())
            .setFilesLostThroughEpoch(shard.contents().filesLostThrough().value());
    for (SortedFileRef file : shard.contents().files()) {
      if (file.standing() != SortedFileRef.Standing.LIVE
          || file.loadEpoch() != 0
          || !file.range().equals(shard.range())
          || !PackedOpens.addFile(open, file.path(), file.bytes())) {
        return Optional.empty();
      }
    }
    return Optional.of(open.build());
  }

  /** Just enough to read the file. */
  public static SortedFile.Builder located(SortedFileRef file) {
    return SortedFile.newBuilder()
        .setPath(file.path())
        .setBytes(file.bytes())
        .setLoadEpoch(file.loadEpoch())
        .setLocator(UnsafeByteOperations.unsafeWrap(file.locator().toBytes()));
  }

  /** Its range is left out if that is {@code whole}. */
  public static Bequest bequest(UnflushedWalRef bequest, RowKeyRange whole) {
    var message =
        Bequest.newBuilder()
            .setDeadIncarnation(bequest.server().value())
            .setEpoch(bequest.epoch().value())
            .setFlushedThrough(bequest.flushedThrough())
            .setCleared(bequest.cleared());
    if (!bequest.range().equals(whole)) {
      message.setRange(range(bequest.range()));
    }
    return message.build();
  }
}
