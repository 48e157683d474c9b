package io.refloat.coordinator.format;

import com.google.common.collect.ImmutableSet;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterHistory;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.CrashCount;
import io.refloat.coordinator.state.Drain;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.IdCounters;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.OperatorSettings;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardContents;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TableSettings;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TimeRecord;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.coordinator.state.VersionRecord;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.environment.InheritedSteps;
import io.refloat.protocol.Address;
import io.refloat.protocol.table.TableSchema;
import io.refloat.protocol.tenants.TenantRules;
import io.refloat.storage.Locator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The stored form of an {@link ClusterImage}. The same state always gives the same bytes. */
final class ClusterImageFormat {
  private static final int VERSION = 19;

  /** Written at cluster version 12. It has no rules for tenants. */
  private static final int BEFORE_V13 = 18;

  /** Written at cluster version 11. Its snapshots have no manifests. */
  private static final int BEFORE_V12 = 17;

  /** Written until the cluster is at version 11. */
  private static final int BEFORE_V11 = 16;

  /** This and the older ones are only read. It has no record of storage's room. */
  private static final int WITHOUT_ROOM = 15;

  /** Its schemas are fields by position, with no returned rows. */
  private static final int WITH_SCHEMAS_BY_POSITION = 14;

  /** Its tables have inherited no steps of the time. */
  private static final int WITHOUT_INHERITED_STEPS = 13;

  /** It has no bulk loads. */
  private static final int WITHOUT_LOADS = 12;

  /** It has no snapshots of tables, or cleared files. */
  private static final int WITHOUT_SNAPSHOTS = 11;

  private static final int GIVEN_UP = 1;
  private static final int CLEARED = 2;
  private static final int LOADED = 4;

  /** A mark of a bequest, beside {@link #CLEARED}. */
  private static final int OF_WHOLE_SHARD = 1;

  /** The version before. It has no history or cluster version, and its tables no granularity. */
  private static final int WITHOUT_GRANULARITY = 10;

  /** The one before that. It has no files that are given up. */
  private static final int WITHOUT_GIVEN_UP = 9;

  /** The oldest that is read. Its dead logs have no holes. */
  private static final int WITHOUT_HOLES = 8;

  private static final List<Phase> PHASES =
      List.of(Phase.CLOSED, Phase.OPENING, Phase.OPEN, Phase.CLOSING, Phase.RECOVERING);
  private static final List<ServerState.Stage> SERVER_STAGES =
      List.of(ServerState.Stage.JOINING, ServerState.Stage.LIVE, ServerState.Stage.DEAD);
  private static final List<TableState.Stage> TABLE_STAGES =
      List.of(TableState.Stage.CREATING, TableState.Stage.SERVING, TableState.Stage.DROPPING);
  private static final List<RecoveryState.Stage> RECOVERY_STAGES =
      List.of(
          RecoveryState.Stage.FENCING, RecoveryState.Stage.REOPENING, RecoveryState.Stage.ENDED);

  private ClusterImageFormat() {}

  static void write(StateEncoder out, ClusterImage image) {
    IdCounters last = image.counters();
    int version = formatAt(image.version().active());
    out.number(version)
        .number(last.table())
        .number(last.shard())
        .number(last.epoch())
        .number(last.incarnation())
        .time(image.time());
    out.list(image.time().anchors(), AnchorCodec::write);
    out.version(image.version())
        .list(image.servers(), ClusterImageFormat::writeServer)
        .list(image.recoveries(), ClusterImageFormat::writeRecovery)
        .bytes(HistoryCodec.encode(image.history().withDetectionsOf(image.recoveries())))
        .list(image.tables(), ClusterImageFormat::writeTable)
        .list(image.shardsByKey(), ClusterImageFormat::writeShard)
        .list(
            new TreeMap<>(image.sharedFiles()).entrySet(),
            (_, file) -> out.text(file.getKey()).number(file.getValue()))
        .list(image.garbage(), StateEncoder::text)
        .list(image.manifests(), ClusterImageFormat::writeManifest)
        .list(image.deadLogs(), ClusterImageFormat::writeDeadLog)
        .list(image.directives().switchedOff(), StateEncoder::automation)
        .list(image.directives().drains(), ClusterImageFormat::writeDrain);
    out.list(image.snapshots(), (_, it) -> SnapshotCodec.write(out, it, version > BEFORE_V12))
        .list(image.transfers(), TransferCodec::write)
        .list(image.loads(), LoadCodec::write);
    RoomCodec.write(out, image.room());
    if (version > BEFORE_V12) {
      out.list(image.pinnedFiles().stream().sorted().toList(), StateEncoder::text)
          .list(image.discardedManifests(), SnapshotCodec::writeManifest);
    }
    if (version > BEFORE_V13) {
      out.bytes(image.rules().toByteArray()).list(image.schedules(), ScheduleCodec::write);
    }
  }

  private static int formatAt(ClusterVersion active) {
    if (active.allows(Feature.TENANT_RULES)) {
      return VERSION;
    }
    if (active.allows(Feature.SNAPSHOT_MANIFESTS)) {
      return BEFORE_V13;
    }
    return active.allows(Feature.SNAPSHOT_FORMAT_17) ? BEFORE_V12 : BEFORE_V11;
  }

  static ClusterImage read(StateDecoder in) {
    long version = in.number();
    if (version > VERSION || version < WITHOUT_HOLES) {
      throw StateDecoder.unknown("snapshot format", version);
    }

    var counters = new IdCounters(in.number(), in.number(), in.number(), in.number());
    TimeRecord time =
        in.time().with(version > WITH_SCHEMAS_BY_POSITION ? in.list(AnchorCodec::read) : List.of());
    VersionRecord clusterVersion =
        version > WITHOUT_GRANULARITY ? in.version() : VersionRecord.NONE;
    List<ServerState> servers = in.list(ClusterImageFormat::readServer);
    List<RecoveryState> recoveries = in.list(ClusterImageFormat::readRecovery);
    ClusterHistory history =
        version > WITHOUT_GRANULARITY ? HistoryCodec.decode(in.bytes()) : ClusterHistory.NONE;
    return new ClusterImage(
        counters,
        time,
        clusterVersion,
        servers,
        recoveries.stream().map(history::addDetectionTo).toList(),
        history.withDetectionsOf(List.of()),
        in.list(_ -> readTable(in, version)),
        in.list(_ -> readShard(in, version)),
        in.list(_ -> Map.entry(in.text(), in.integer())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        in.list(StateDecoder::text),
        in.list(_ -> new CheckpointRef(in.server(), in.place(), in.list(StateDecoder::number))),
        in.list(_ -> readDeadLog(in, version)),
        new OperatorSettings(
            Set.copyOf(in.list(StateDecoder::automation)),
            in.list(
                _ -> new Drain(in.text(), in.number(), in.list(StateDecoder::shardId), in.flag()))),
        version > WITHOUT_SNAPSHOTS
            ? in.list(_ -> SnapshotCodec.read(in, version > BEFORE_V12))
            : List.of(),
        version > WITHOUT_SNAPSHOTS ? in.list(TransferCodec::read) : List.of(),
        version > WITHOUT_LOADS ? in.list(LoadCodec::read) : List.of(),
        version > WITHOUT_ROOM ? RoomCodec.read(in) : RoomRecord.NONE,
        version > BEFORE_V12 ? ImmutableSet.copyOf(in.list(StateDecoder::text)) : Set.of(),
        version > BEFORE_V12 ? in.list(SnapshotCodec::readManifest) : List.of(),
        version > BEFORE_V13 ? in.message(TenantRules.parser()) : TenantRules.getDefaultInstance(),
        version > BEFORE_V13 ? in.list(ScheduleCodec::read) : List.of());
  }

  private static void writeDeadLog(StateEncoder out, FencedWalState log) {
    out.server(log.server())
        .list(log.tail(), StateEncoder::span)
        .list(log.salvages(), StateEncoder::number)
        .list(log.lostRuns(), StateEncoder::number);
  }

  private static FencedWalState readDeadLog(StateDecoder in, long version) {
    return version == WITHOUT_HOLES
        ? new FencedWalState(in.server(), in.list(StateDecoder::span))
        : new FencedWalState(
            in.server(),
            in.list(StateDecoder::span),
            in.list(StateDecoder::number),
            in.list(StateDecoder::number));
  }

  private static void writeDrain(StateEncoder out, Drain drain) {
    out.text(drain.server())
        .number(drain.operation())
        .list(drain.shards(), StateEncoder::shardId)
        .flag(drain.undoing());
  }

  private static void writeManifest(StateEncoder out, CheckpointRef manifest) {
    out.server(manifest.server())
        .place(manifest.place())
        .list(manifest.files(), StateEncoder::number);
  }

  private static void writeServer(StateEncoder out, ServerState server) {
    out.server(server.incarnation())
        .text(server.name())
        .text(server.rack())
        .text(server.address().toString())
        .number(server.joinToken())
        .unusedLease()
        .choice(server.stage(), SERVER_STAGES);
  }

  private static ServerState readServer(StateDecoder in) {
    return new ServerState(
        in.server(),
        in.text(),
        in.text(),
        Address.parse(in.text()),
        in.number(),
        in.pastLease().choice(SERVER_STAGES));
  }

  private static void writeRecovery(StateEncoder out, RecoveryState recovery) {
    RecoveryState.Times times = recovery.times();
    out.server(recovery.incarnation())
        .text(recovery.server())
        .text(recovery.cause())
        .list(recovery.orphans(), StateEncoder::shardId)
        .number(recovery.logBytes())
        .choice(recovery.stage(), RECOVERY_STAGES)
        .number(times.detected())
        .number(times.fenced())
        .number(times.opened());
  }

  private static RecoveryState readRecovery(StateDecoder in) {
    return new RecoveryState(
        in.server(),
        in.text(),
        in.text(),
        in.list(StateDecoder::shardId),
        in.number(),
        in.choice(RECOVERY_STAGES),
        new RecoveryState.Times(in.number(), in.number(), in.number(), 0, false));
  }

  private static void writeTable(StateEncoder out, TableState.Head table) {
    out.bytes(StateWire.schema(table.schema()).toByteArray());
    out.number(table.spreadVersion())
        .choice(table.stage(), TABLE_STAGES)
        .number(table.mapVersion())
        .number(table.firstShards());
  }

  private static TableState.Head readTable(StateDecoder in, long version) {
    TableDescriptor schema =
        version > WITH_SCHEMAS_BY_POSITION
            ? StateWire.schema(in.message(TableSchema.parser()))
            : readSchemaByPosition(in, version);
    return new TableState.Head(
        schema, in.number(), in.choice(TABLE_STAGES), in.number(), in.integer());
  }

  private static TableDescriptor readSchemaByPosition(StateDecoder in, long version) {
    return new TableDescriptor(
        in.table(),
        in.text(),
        in.number(),
        in.list(StateDecoder::family),
        in.integer(),
        in.granularity(version > WITHOUT_GRANULARITY),
        version > WITHOUT_INHERITED_STEPS
            ? new InheritedSteps(in.list(_ -> new InheritedSteps.Skip(in.number(), in.number())), 0)
            : InheritedSteps.NONE,
        false,
        TableSettings.NONE);
  }

  private static void writeShard(StateEncoder out, ShardState shard) {
    out.shardId(shard.id()).table(shard.table()).range(shard.range());
    out.list(
        shard.contents().files(),
        (_, file) -> {
          writeRange(out.text(file.path()).number(file.bytes()), file.range(), shard);
          out.locator(file.locator());
          out.number(
              (file.givenUp() ? GIVEN_UP : 0)
                  | (file.cleared() ? CLEARED : 0)
                  | (file.loadEpoch() != 0 ? LOADED : 0));
          if (file.loadEpoch() != 0) {
            out.number(file.loadEpoch());
          }
        });
    out.list(
        shard.contents().bequests(),
        (_, bequest) -> {
          boolean whole = bequest.range().equals(shard.range());
          out.server(bequest.server()).number(bequest.epoch().value());
          out.number((whole ? OF_WHOLE_SHARD : 0) | (bequest.cleared() ? CLEARED : 0));
          if (!whole) {
            out.range(bequest.range());
          }
          out.number(bequest.flushedThrough()).number(bequest.bytes());
        });
    out.number(shard.contents().filesLostThrough().value());
    Assignment assignment = shard.assignment();
    out.choice(assignment.phase(), PHASES)
        .server(assignment.server())
        .number(assignment.epoch().value())
        .number(assignment.changesRecorded())
        .number(assignment.flushedThrough())
        .unusedLease()
        .number(assignment.crashes().inARow())
        .number(assignment.crashes().whileOpening())
        .flag(assignment.crashes().singledOut())
        .goal(shard.goal())
        .number(shard.version());
  }

  private static ShardState readShard(StateDecoder in, long version) {
    ShardId id = in.shardId();
    TableId table = in.table();
    RowKeyRange range = in.range();
    List<SortedFileRef> files = in.list(_ -> readFile(in, range, version));
    List<UnflushedWalRef> bequests = in.list(_ -> readBequest(in, range));
    var contents = new ShardContents(files, bequests, in.epoch());
    var assignment =
        new Assignment(
            in.choice(PHASES),
            in.server(),
            in.epoch(),
            in.number(),
            in.number(),
            new CrashCount(in.pastLease().integer(), in.integer(), in.flag()));
    return new ShardState(id, table, range, contents, assignment, in.goal(), in.number());
  }

  private static SortedFileRef readFile(StateDecoder in, RowKeyRange whole, long version) {
    String path = in.text();
    long bytes = in.number();
    RowKeyRange range = readRange(in, whole);
    Locator locator = in.locator();
    long marks = version > WITHOUT_GIVEN_UP ? in.number() : 0;
    return new SortedFileRef(
        path,
        bytes,
        range,
        locator,
        SortedFileRef.Standing.of((marks & GIVEN_UP) != 0, (marks & CLEARED) != 0),
        (marks & LOADED) != 0 ? in.number() : 0);
  }

  private static UnflushedWalRef readBequest(StateDecoder in, RowKeyRange whole) {
    IncarnationId server = in.server();
    AssignmentEpoch epoch = in.epoch();
    long marks = in.number();
    RowKeyRange range = (marks & OF_WHOLE_SHARD) != 0 ? whole : in.range();
    return new UnflushedWalRef(
        server, epoch, range, in.number(), in.number(), (marks & CLEARED) != 0);
  }

  /** Nearly every reference has its shard's own range, which is then neither stored nor copied. */
  private static void writeRange(StateEncoder out, RowKeyRange range, ShardState shard) {
    boolean whole = range.equals(shard.range());
    out.flag(whole);
    if (!whole) {
      out.range(range);
    }
  }

  private static RowKeyRange readRange(StateDecoder in, RowKeyRange whole) {
    return in.flag() ? whole : in.range();
  }
}
