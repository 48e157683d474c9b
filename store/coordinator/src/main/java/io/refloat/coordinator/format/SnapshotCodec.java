package io.refloat.coordinator.format;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardContents;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotHead;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.StoredParts;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.environment.ClusterInstant;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.admin.SnapshotOrigin;
import io.refloat.protocol.control.Bequest;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.snapshot.StoredManifestName;
import io.refloat.protocol.snapshot.StoredRowsCleared;
import io.refloat.protocol.snapshot.StoredSnapshotChange;
import io.refloat.protocol.snapshot.StoredSnapshotHead;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import io.refloat.protocol.snapshot.StoredSnapshotRest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The stored form of a snapshot, and of the changes to one. */
public final class SnapshotCodec {
  private SnapshotCodec() {}

  public static StoredSnapshotHead encode(SnapshotHead head) {
    return StoredSnapshotHead.newBuilder()
        .setName(head.name())
        .setSchema(StateWire.schema(head.schema()))
        .setRange(StateWire.range(head.range()))
        .setTakenMicros(head.takenAt().micros())
        .setSteps(TimeWire.encode(head.takenAt().steps()))
        .setCreatedMicros(head.createdMicros())
        .setOrigin(head.origin())
        .setClockMillis(head.clock().toMillis())
        .setExpiresMicros(head.expiresMicros())
        .setLeastShards(head.leastShards())
        .build();
  }

  public static StoredSnapshotPart encode(SnapshotPart part) {
    var stored =
        StoredSnapshotPart.newBuilder()
            .setRange(StateWire.range(part.range()))
            .setFilesLostThroughEpoch(part.contents().filesLostThrough().value());
    for (SortedFileRef file : part.contents().files()) {
      var added =
          stored
              .addFilesBuilder()
              .setPath(file.path())
              .setBytes(file.bytes())
              .setLocator(ByteString.copyFrom(file.locator().toBytes()))
              .setGivenUp(file.givenUp())
              .setLoadEpoch(file.loadEpoch());
      if (!file.range().equals(part.range())) {
        added.setRange(StateWire.range(file.range()));
      }
    }
    part.contents().bequests().forEach(it -> stored.addUnflushed(encode(it, part.range())));
    return stored.build();
  }

  private static StoredSnapshotPart.Unflushed encode(UnflushedWalRef edits, RowKeyRange whole) {
    return StoredSnapshotPart.Unflushed.newBuilder()
        .setEdits(StateWire.bequest(edits, whole))
        .setBytes(edits.bytes())
        .build();
  }

  private static StoredManifestName encode(SnapshotManifest manifest) {
    return StoredManifestName.newBuilder()
        .setPath(manifest.path())
        .setRange(StateWire.range(manifest.range()))
        .setIndexBytes(manifest.indexBytes())
        .setStoredBytes(manifest.storedBytes())
        .build();
  }

  static byte[] encode(ClusterChange.OfSnapshot change) {
    var stored = StoredSnapshotChange.newBuilder().setSnapshot(change.snapshot());
    switch (change) {
      case ClusterChange.SnapshotBegun(var head) -> stored.setBegun(encode(head));
      case ClusterChange.SnapshotExtended(_, var end) ->
          stored.setExtendedTo(ByteString.copyFrom(end.bytes()));
      case ClusterChange.SnapshotImported(_, var parts, var epoch, boolean isPage) ->
          stored
              .getImportedBuilder()
              .setIsPage(isPage)
              .setLatestEpoch(epoch.value())
              .addAllParts(parts.stream().map(SnapshotCodec::encode).toList());
      case ClusterChange.SnapshotDamaged(_, var files) ->
          stored.getDamagedBuilder().addAllPaths(files);
      case ClusterChange.SnapshotStored(_, var manifest) -> stored.setStored(encode(manifest));
      case ClusterChange.SnapshotWanted(_, boolean isWanted) -> stored.setWanted(isWanted);
      case ClusterChange.SnapshotLoaded(_, var parts) ->
          stored.getLoadedBuilder().addAllParts(parts.stream().map(SnapshotCodec::encode).toList());
      case ClusterChange.SnapshotKept(_, long micros) -> stored.setExpiresMicros(micros);
      case ClusterChange.SnapshotSpared _ -> stored.setSpared(true);
      case ClusterChange.SnapshotDeleted _ -> stored.setDeleted(true);
      case ClusterChange.SnapshotCloned(_, var table, var age, boolean all, int firstParts) ->
          age.ifPresent(
              stored
                      .getClonedBuilder()
                      .setTable(table)
                      .setKeepsAllVersions(all)
                      .setFirstParts(firstParts)
                  ::setMaxAgeMicros);
      case ClusterChange.CloneExtended(_, var table, int parts) ->
          stored.getCloneExtendedBuilder().setTableId(table.value()).setParts(parts);
      case ClusterChange.SnapshotRestored(_, var age) ->
          age.ifPresent(stored.getRestoredBuilder()::setMaxAgeMicros);
    }
    return stored.build().toByteArray();
  }

  static byte[] encode(ClusterChange.RowsCleared change) {
    return StoredRowsCleared.newBuilder()
        .setTableId(change.table().value())
        .setRange(StateWire.range(change.range()))
        .build()
        .toByteArray();
  }

  public static SnapshotHead decode(StoredSnapshotHead stored) {
    if (stored.getOrigin() == SnapshotOrigin.UNRECOGNIZED) {
      throw StateDecoder.unknown("origin of a snapshot", stored.getOriginValue());
    }
    return new SnapshotHead(
        stored.getName(),
        StateWire.schema(stored.getSchema()),
        StateWire.range(stored.getRange()),
        new ClusterInstant(stored.getTakenMicros(), TimeWire.decode(stored.getSteps())),
        stored.getCreatedMicros(),
        stored.getOrigin(),
        Duration.ofMillis(stored.getClockMillis()),
        stored.getExpiresMicros(),
        stored.getLeastShards());
  }

  public static SnapshotPart decode(StoredSnapshotPart stored) {
    RowKeyRange range = StateWire.range(stored.getRange());
    return new SnapshotPart(
        range,
        new ShardContents(
            stored.getFilesList().stream().map(it -> file(it, range)).toList(),
            stored.getUnflushedList().stream().map(it -> unflushed(it, range)).toList(),
            new AssignmentEpoch(stored.getFilesLostThroughEpoch())));
  }

  private static SnapshotManifest decode(StoredManifestName stored) {
    return new SnapshotManifest(
        stored.getPath(),
        StateWire.range(stored.getRange()),
        stored.getIndexBytes(),
        stored.getStoredBytes());
  }

  private static SortedFileRef file(SortedFile file, RowKeyRange whole) {
    return new SortedFileRef(
        file.getPath(),
        file.getBytes(),
        file.hasRange() ? StateWire.range(file.getRange()) : whole,
        StateWire.locator(file.getLocator()),
        SortedFileRef.Standing.of(file.getGivenUp(), false),
        file.getLoadEpoch());
  }

  private static UnflushedWalRef unflushed(StoredSnapshotPart.Unflushed stored, RowKeyRange whole) {
    Bequest edits = stored.getEdits();
    return new UnflushedWalRef(
        new IncarnationId(edits.getDeadIncarnation()),
        new AssignmentEpoch(edits.getEpoch()),
        edits.hasRange() ? StateWire.range(edits.getRange()) : whole,
        edits.getFlushedThrough(),
        stored.getBytes());
  }

  static ClusterChange change(StateDecoder in) {
    StoredSnapshotChange stored = in.message(StoredSnapshotChange.parser());
    String name = stored.getSnapshot();
    return switch (stored.getKindCase()) {
      case BEGUN -> new ClusterChange.SnapshotBegun(decode(stored.getBegun()));
      case EXTENDED_TO ->
          new ClusterChange.SnapshotExtended(name, StateWire.key(stored.getExtendedTo()));
      case IMPORTED ->
          new ClusterChange.SnapshotImported(
              name,
              stored.getImported().getPartsList().stream().map(SnapshotCodec::decode).toList(),
              new AssignmentEpoch(stored.getImported().getLatestEpoch()),
              stored.getImported().getIsPage());
      case DAMAGED ->
          new ClusterChange.SnapshotDamaged(name, List.copyOf(stored.getDamaged().getPathsList()));
      case STORED -> new ClusterChange.SnapshotStored(name, decode(stored.getStored()));
      case WANTED -> new ClusterChange.SnapshotWanted(name, stored.getWanted());
      case LOADED ->
          new ClusterChange.SnapshotLoaded(
              name, stored.getLoaded().getPartsList().stream().map(SnapshotCodec::decode).toList());
      case EXPIRES_MICROS -> new ClusterChange.SnapshotKept(name, stored.getExpiresMicros());
      case SPARED -> new ClusterChange.SnapshotSpared(name);
      case DELETED -> new ClusterChange.SnapshotDeleted(name);
      case CLONED ->
          new ClusterChange.SnapshotCloned(
              name,
              stored.getCloned().getTable(),
              age(stored.getCloned()),
              stored.getCloned().getKeepsAllVersions(),
              stored.getCloned().getFirstParts());
      case CLONE_EXTENDED ->
          new ClusterChange.CloneExtended(
              name,
              new TableId(stored.getCloneExtended().getTableId()),
              stored.getCloneExtended().getParts());
      case RESTORED -> new ClusterChange.SnapshotRestored(name, age(stored.getRestored()));
      case KIND_NOT_SET -> throw StateDecoder.unknown("change of a snapshot", 0);
    };
  }

  private static Optional<Long> age(StoredSnapshotChange.Cloned stored) {
    return stored.hasMaxAgeMicros() ? Optional.of(stored.getMaxAgeMicros()) : Optional.empty();
  }

  static ClusterChange rowsCleared(StateDecoder in) {
    StoredRowsCleared stored = in.message(StoredRowsCleared.parser());
    return new ClusterChange.RowsCleared(
        new TableId(stored.getTableId()), StateWire.range(stored.getRange()));
  }

  static void writeManifest(StateEncoder out, SnapshotManifest manifest) {
    out.bytes(encode(manifest).toByteArray());
  }

  static SnapshotManifest readManifest(StateDecoder in) {
    return decode(in.message(StoredManifestName.parser()));
  }

  /** A message for each part, so that no large snapshot is ever in memory twice. */
  static void write(StateEncoder out, Snapshot snapshot, boolean hasManifests) {
    out.bytes(encode(snapshot.head()).toByteArray())
        .list(snapshot.parts(), (_, part) -> out.bytes(encode(part).toByteArray()))
        .number(snapshot.latestEpoch().value());
    if (hasManifests) {
      out.bytes(restOf(snapshot).toByteArray());
    }
  }

  private static StoredSnapshotRest restOf(Snapshot snapshot) {
    StoredParts stored = snapshot.stored();
    return StoredSnapshotRest.newBuilder()
        .setResidence(
            switch (snapshot.residence()) {
              case IN_MEMORY -> StoredSnapshotRest.Residence.IN_MEMORY;
              case WANTED -> StoredSnapshotRest.Residence.WANTED;
              case IN_STORAGE -> StoredSnapshotRest.Residence.IN_STORAGE;
            })
        .addAllManifests(stored.manifests().stream().map(SnapshotCodec::encode).toList())
        .setUnloaded(stored.unloaded())
        .addAllUnflushed(
            stored.bequests().stream().map(it -> encode(it, snapshot.head().range())).toList())
        .addAllGivenUp(stored.givenUp())
        .setShards(snapshot.totals().shards())
        .setShardWeight(snapshot.totals().shardWeight())
        .setStoredBytes(snapshot.totals().storedBytes())
        .setDamaged(snapshot.totals().damaged())
        .build();
  }

  static Snapshot read(StateDecoder in, boolean hasManifests) {
    SnapshotHead head = decode(in.message(StoredSnapshotHead.parser()));
    List<SnapshotPart> parts = in.list(_ -> decode(in.message(StoredSnapshotPart.parser())));
    AssignmentEpoch latest = in.epoch();
    if (!hasManifests) {
      return Snapshot.empty(head, Snapshot.Residence.IN_MEMORY).plus(parts, latest);
    }
    StoredSnapshotRest rest = in.message(StoredSnapshotRest.parser());
    Snapshot.Residence residence =
        switch (rest.getResidence()) {
          case IN_MEMORY -> Snapshot.Residence.IN_MEMORY;
          case WANTED -> Snapshot.Residence.WANTED;
          case IN_STORAGE -> Snapshot.Residence.IN_STORAGE;
          case UNRECOGNIZED ->
              throw StateDecoder.unknown("residence of a snapshot", rest.getResidenceValue());
        };
    var stored =
        new StoredParts(
            rest.getManifestsList().stream().map(SnapshotCodec::decode).toList(),
            rest.getUnloaded(),
            rest.getUnflushedList().stream().map(it -> unflushed(it, head.range())).toList(),
            ImmutableSet.copyOf(rest.getGivenUpList()));
    var totals =
        new Snapshot.Totals(
            rest.getShards(), rest.getShardWeight(), rest.getStoredBytes(), rest.getDamaged());
    return new Snapshot(head, residence, stored, parts, Snapshot.weightOf(parts), latest, totals);
  }
}
