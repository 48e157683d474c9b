package io.refloat.coordinator.format;

import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.Bequest;
import io.refloat.coordinator.state.Contents;
import io.refloat.coordinator.state.Counters;
import io.refloat.coordinator.state.CrashCount;
import io.refloat.coordinator.state.DeadLog;
import io.refloat.coordinator.state.Directives;
import io.refloat.coordinator.state.Drain;
import io.refloat.coordinator.state.Image;
import io.refloat.coordinator.state.KeyRange;
import io.refloat.coordinator.state.Manifest;
import io.refloat.coordinator.state.Recovery;
import io.refloat.coordinator.state.Schema;
import io.refloat.coordinator.state.Server;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.SortedFile;
import io.refloat.coordinator.state.Table;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The stored form of an {@link Image}. The same state always gives the same bytes. */
final class SnapshotFormat {
  private static final int VERSION = 10;

  /** The version before. It has no files that are given up. */
  private static final int WITHOUT_GIVEN_UP = 9;

  /** The one before that. Its dead logs have no holes. */
  private static final int WITHOUT_HOLES = 8;

  private static final List<Phase> PHASES =
      List.of(Phase.CLOSED, Phase.OPENING, Phase.OPEN, Phase.CLOSING, Phase.RECOVERING);
  private static final List<Server.Stage> SERVER_STAGES =
      List.of(Server.Stage.JOINING, Server.Stage.LIVE, Server.Stage.DEAD);
  private static final List<Table.Stage> TABLE_STAGES =
      List.of(Table.Stage.CREATING, Table.Stage.SERVING, Table.Stage.DROPPING);
  private static final List<Recovery.Stage> RECOVERY_STAGES =
      List.of(Recovery.Stage.FENCING, Recovery.Stage.REOPENING, Recovery.Stage.ENDED);

  private SnapshotFormat() {}

  static void write(Encoder out, Image image) {
    Counters last = image.counters();
    // So that an earlier release can still take over, except while a file is being given up.
    boolean givenUp = image.shards().stream().anyMatch(it -> it.contents().hasGivenUpFiles());
    long version = givenUp ? VERSION : WITHOUT_GIVEN_UP;
    out.number(version)
        .number(last.table())
        .number(last.shard())
        .number(last.epoch())
        .number(last.incarnation())
        .time(image.time())
        .list(image.servers(), SnapshotFormat::writeServer)
        .list(image.recoveries(), SnapshotFormat::writeRecovery)
        .list(image.tables(), SnapshotFormat::writeTable)
        .list(image.shardsByKey(), (_, shard) -> writeShard(out, shard, version))
        .list(
            new TreeMap<>(image.sharedFiles()).entrySet(),
            (_, file) -> out.text(file.getKey()).number(file.getValue()))
        .list(image.garbage(), Encoder::text)
        .list(image.manifests(), SnapshotFormat::writeManifest)
        .list(image.deadLogs(), SnapshotFormat::writeDeadLog)
        .list(image.directives().switchedOff(), Encoder::automation)
        .list(image.directives().drains(), SnapshotFormat::writeDrain);
  }

  static Image read(Decoder in) {
    long version = in.number();
    if (version > VERSION || version < WITHOUT_HOLES) {
      throw Decoder.unknown("snapshot format", version);
    }

    return new Image(
        new Counters(in.number(), in.number(), in.number(), in.number()),
        in.time(),
        in.list(SnapshotFormat::readServer),
        in.list(SnapshotFormat::readRecovery),
        in.list(SnapshotFormat::readTable),
        in.list(_ -> readShard(in, version)),
        in.list(_ -> Map.entry(in.text(), in.integer())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        in.list(Decoder::text),
        in.list(_ -> new Manifest(in.server(), in.place(), in.list(Decoder::number))),
        in.list(_ -> readDeadLog(in, version)),
        new Directives(
            Set.copyOf(in.list(Decoder::automation)),
            in.list(_ -> new Drain(in.text(), in.number(), in.list(Decoder::shardId), in.flag()))));
  }

  private static void writeDeadLog(Encoder out, DeadLog log) {
    out.server(log.server())
        .list(log.tail(), Encoder::span)
        .list(log.salvages(), Encoder::number)
        .list(log.lostRuns(), Encoder::number);
  }

  private static DeadLog readDeadLog(Decoder in, long version) {
    return version == WITHOUT_HOLES
        ? new DeadLog(in.server(), in.list(Decoder::span))
        : new DeadLog(
            in.server(),
            in.list(Decoder::span),
            in.list(Decoder::number),
            in.list(Decoder::number));
  }

  private static void writeDrain(Encoder out, Drain drain) {
    out.text(drain.server())
        .number(drain.operation())
        .list(drain.shards(), Encoder::shardId)
        .flag(drain.undoing());
  }

  private static void writeManifest(Encoder out, Manifest manifest) {
    out.server(manifest.server()).place(manifest.place()).list(manifest.files(), Encoder::number);
  }

  private static void writeServer(Encoder out, Server server) {
    out.server(server.incarnation())
        .text(server.name())
        .text(server.rack())
        .text(server.address().toString())
        .number(server.joinToken())
        .millis(server.lease())
        .choice(server.stage(), SERVER_STAGES);
  }

  private static Server readServer(Decoder in) {
    return new Server(
        in.server(),
        in.text(),
        in.text(),
        Address.parse(in.text()),
        in.number(),
        in.millis(),
        in.choice(SERVER_STAGES));
  }

  private static void writeRecovery(Encoder out, Recovery recovery) {
    Recovery.Times times = recovery.times();
    out.server(recovery.incarnation())
        .text(recovery.server())
        .text(recovery.cause())
        .list(recovery.orphans(), Encoder::shardId)
        .number(recovery.logBytes())
        .choice(recovery.stage(), RECOVERY_STAGES)
        .number(times.detected())
        .number(times.fenced())
        .number(times.opened());
  }

  private static Recovery readRecovery(Decoder in) {
    return new Recovery(
        in.server(),
        in.text(),
        in.text(),
        in.list(Decoder::shardId),
        in.number(),
        in.choice(RECOVERY_STAGES),
        new Recovery.Times(in.number(), in.number(), in.number()));
  }

  private static void writeTable(Encoder out, Table.Head table) {
    Schema schema = table.schema();
    out.table(schema.table())
        .text(schema.name())
        .number(schema.version())
        .list(schema.families(), Encoder::family)
        .number(schema.lastFamilyId())
        .number(table.spreadVersion())
        .choice(table.stage(), TABLE_STAGES)
        .number(table.mapVersion())
        .number(table.firstShards());
  }

  private static Table.Head readTable(Decoder in) {
    var schema =
        new Schema(in.table(), in.text(), in.number(), in.list(Decoder::family), in.integer());
    return new Table.Head(schema, in.number(), in.choice(TABLE_STAGES), in.number(), in.integer());
  }

  private static void writeShard(Encoder out, Shard shard, long version) {
    out.shardId(shard.id()).table(shard.table()).range(shard.range());
    out.list(
        shard.contents().files(),
        (_, file) -> {
          writeRange(out.text(file.path()).number(file.bytes()), file.range(), shard);
          out.locator(file.locator());
          if (version > WITHOUT_GIVEN_UP) {
            out.flag(file.givenUp());
          }
        });
    out.list(
        shard.contents().bequests(),
        (_, bequest) -> {
          writeRange(
              out.server(bequest.server()).number(bequest.epoch().value()), bequest.range(), shard);
          out.number(bequest.flushedThrough()).number(bequest.bytes());
        });
    out.number(shard.contents().filesLostThrough().value());
    Assignment assignment = shard.assignment();
    out.choice(assignment.phase(), PHASES)
        .server(assignment.server())
        .number(assignment.epoch().value())
        .number(assignment.changesRecorded())
        .number(assignment.flushedThrough())
        .millis(assignment.formerLease())
        .number(assignment.crashes().inARow())
        .number(assignment.crashes().whileOpening())
        .flag(assignment.crashes().singledOut())
        .goal(shard.goal())
        .number(shard.version());
  }

  private static Shard readShard(Decoder in, long version) {
    ShardId id = in.shardId();
    TableId table = in.table();
    KeyRange range = in.range();
    List<SortedFile> files =
        in.list(
            _ ->
                new SortedFile(
                    in.text(),
                    in.number(),
                    readRange(in, range),
                    in.locator(),
                    version > WITHOUT_GIVEN_UP && in.flag()));
    List<Bequest> bequests = in.list(_ -> readBequest(in, range));
    var contents = new Contents(files, bequests, in.epoch());
    var assignment =
        new Assignment(
            in.choice(PHASES),
            in.server(),
            in.epoch(),
            in.number(),
            in.number(),
            in.millis(),
            new CrashCount(in.integer(), in.integer(), in.flag()));
    return new Shard(id, table, range, contents, assignment, in.goal(), in.number());
  }

  private static Bequest readBequest(Decoder in, KeyRange whole) {
    return new Bequest(in.server(), in.epoch(), readRange(in, whole), in.number(), in.number());
  }

  /** Nearly every reference has its shard's own range, which is then neither stored nor copied. */
  private static void writeRange(Encoder out, KeyRange range, Shard shard) {
    boolean whole = range.equals(shard.range());
    out.flag(whole);
    if (!whole) {
      out.range(range);
    }
  }

  private static KeyRange readRange(Decoder in, KeyRange whole) {
    return in.flag() ? whole : in.range();
  }
}
