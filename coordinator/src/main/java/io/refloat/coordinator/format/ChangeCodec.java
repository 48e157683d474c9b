package io.refloat.coordinator.format;

import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.Change.Advance;
import io.refloat.coordinator.state.SortedFile;
import io.refloat.procedure.Codec;
import io.refloat.protocol.Address;
import java.nio.ByteBuffer;
import java.util.List;

/** The stored form of each {@link Change}. */
final class ChangeCodec implements Codec<Change> {
  private static final List<Advance> ADVANCES =
      List.of(
          Advance.OPENED,
          Advance.FLUSHED,
          Advance.CLOSING,
          Advance.CLOSED,
          Advance.LEASE_ENDED,
          Advance.CLEARED);

  @Override
  public byte[] encode(Change change) {
    return Encoder.toBytes(
        out -> {
          switch (change) {
            case Change.GarbageFound(var paths) -> out.number(1).list(paths, Encoder::text);
            case Change.GarbageDeleted(var paths) -> out.number(2).list(paths, Encoder::text);
            case Change.TimeRecorded(var time) -> out.number(3).time(time);
            case Change.OfServer ofServer -> write(ofServer, out);
            case Change.OfTable ofTable -> write(ofTable, out);
            case Change.OfShards ofShards -> write(ofShards, out);
            case Change.OfDirectives ofDirectives -> write(ofDirectives, out);
          }
        });
  }

  @Override
  public Change decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    int tag = in.integer();
    return switch (tag) {
      case 1 -> new Change.GarbageFound(in.list(Decoder::text));
      case 2 -> new Change.GarbageDeleted(in.list(Decoder::text));
      case 3 -> new Change.TimeRecorded(in.time());
      case 20 ->
          new Change.ServerJoined(
              in.text(), in.text(), Address.parse(in.text()), in.number(), in.millis());
      case 21 -> new Change.ServerReady(in.server());
      case 22, 31 -> new Change.ServerDied(in.server(), in.text(), in.number(), tag == 31);
      case 26 -> new Change.RecoveryEnded(in.server(), in.number());
      case 27 ->
          new Change.LogBequeathed(
              in.server(), in.list(Decoder::span), in.list(Decoder::number), in.number());
      case 30 -> new Change.ManifestRecorded(in.server(), in.place(), in.list(Decoder::number));

      case 40 -> new Change.TableAdded(in.text(), in.list(Decoder::family), in.list(Decoder::key));
      case 41 -> new Change.TablePublished(in.table());
      case 42 ->
          new Change.TableAltered(in.table(), in.list(Decoder::family), in.list(Decoder::text));
      case 43 -> new Change.SchemaSpread(in.table(), in.number());
      case 44 -> new Change.TableRetired(in.table());
      case 45 -> new Change.TableRemoved(in.table());
      case 60 -> new Change.ShardWanted(in.shardId(), in.goal());
      case 61 -> new Change.ShardsAssigned(in.server(), in.list(Decoder::shardId));
      case 62 -> new Change.ShardsAdvanced(in.choice(ADVANCES), in.list(Decoder::shardId));
      case 63 -> new Change.ShardSplit(in.shardId(), in.key());
      case 64 -> new Change.ShardsMerged(in.shardId(), in.shardId());
      case 67 -> new Change.FileMoved(in.shardId(), in.text(), in.locator());
      case 66 ->
          new Change.FilesChanged(in.shardId(), files(in), files(in), in.number(), in.flag());
      case 110 -> new Change.AutomationSwitched(in.automation(), in.flag());
      case 111 -> new Change.DrainBegun(in.text(), in.number());
      case 112 -> new Change.DrainReversed(in.text());
      case 113 -> new Change.DrainEnded(in.text());
      case 120 -> new Change.TailCut(in.server(), in.number());
      case 121 ->
          new Change.ContentsLost(in.shardId(), in.list(Decoder::text), in.list(Decoder::server));
      case 123 -> new Change.FilesGivenUp(in.shardId(), in.list(Decoder::text));
      case 122 ->
          new Change.LogSalvaged(
              in.server(),
              in.number(),
              in.list(Decoder::span),
              in.flag(),
              in.list(Decoder::number));
      default -> throw Decoder.unknown("change", tag);
    };
  }

  private static void write(Change.OfServer change, Encoder out) {
    switch (change) {
      case Change.ServerJoined(var name, var rack, var address, long token, var lease) ->
          out.number(20).text(name).text(rack).text(address.toString()).number(token).millis(lease);
      case Change.ServerReady(var server) -> out.number(21).server(server);
      case Change.ManifestRecorded(var server, var place, var dropped) ->
          out.number(30).server(server).place(place).list(dropped, Encoder::number);
      case Change.ServerDied(var server, var cause, long micros, boolean crashed) ->
          out.number(crashed ? 31 : 22).server(server).text(cause).number(micros);
      case Change.LogSalvaged(
              var server,
              long operation,
              var left,
              boolean tailGivenUp,
              var runs) ->
          out.number(122)
              .server(server)
              .number(operation)
              .list(left, Encoder::span)
              .flag(tailGivenUp)
              .list(runs, Encoder::number);
      case Change.TailCut(var server, long entry) -> out.number(120).server(server).number(entry);
      case Change.RecoveryEnded(var server, long micros) ->
          out.number(26).server(server).number(micros);
      case Change.LogBequeathed(var server, var spans, var weights, long micros) ->
          out.number(27)
              .server(server)
              .list(spans, Encoder::span)
              .list(weights, Encoder::number)
              .number(micros);
    }
  }

  private static void write(Change.OfTable change, Encoder out) {
    switch (change) {
      case Change.TableAdded(var name, var families, var keys) ->
          out.number(40).text(name).list(families, Encoder::family).list(keys, Encoder::key);
      case Change.TablePublished(var table) -> out.number(41).table(table);
      case Change.TableAltered(var table, var set, var dropped) ->
          out.number(42).table(table).list(set, Encoder::family).list(dropped, Encoder::text);
      case Change.SchemaSpread(var table, var micros) -> out.number(43).table(table).number(micros);
      case Change.TableRetired(var table) -> out.number(44).table(table);
      case Change.TableRemoved(var table) -> out.number(45).table(table);
    }
  }

  private static void write(Change.OfShards change, Encoder out) {
    switch (change) {
      case Change.ShardWanted(var shard, var goal) -> out.number(60).shardId(shard).goal(goal);
      case Change.ShardsAssigned(var server, var shards) ->
          out.number(61).server(server).list(shards, Encoder::shardId);
      case Change.ShardsAdvanced(var advance, var shards) ->
          out.number(62).choice(advance, ADVANCES).list(shards, Encoder::shardId);
      case Change.ShardSplit(var parent, var key) -> out.number(63).shardId(parent).key(key);
      case Change.ShardsMerged(var lower, var upper) ->
          out.number(64).shardId(lower).shardId(upper);
      case Change.FileMoved(var shard, var path, var locator) ->
          out.number(67).shardId(shard).text(path).locator(locator);
      case Change.FilesGivenUp(var shard, var files) ->
          out.number(123).shardId(shard).list(files, Encoder::text);
      case Change.ContentsLost(var shard, var files, var servers) ->
          out.number(121).shardId(shard).list(files, Encoder::text).list(servers, Encoder::server);
      case Change.FilesChanged files ->
          out.number(66)
              .shardId(files.shard())
              .list(files.added(), ChangeCodec::write)
              .list(files.removed(), ChangeCodec::write)
              .number(files.flushedThrough())
              .flag(files.inheritanceFlushed());
    }
  }

  private static void write(Change.OfDirectives change, Encoder out) {
    switch (change) {
      case Change.AutomationSwitched(var automation, boolean on) ->
          out.number(110).automation(automation).flag(on);
      case Change.DrainBegun(var server, long operation) ->
          out.number(111).text(server).number(operation);
      case Change.DrainReversed(var server) -> out.number(112).text(server);
      case Change.DrainEnded(var server) -> out.number(113).text(server);
    }
  }

  private static void write(Encoder out, SortedFile file) {
    out.text(file.path()).number(file.bytes()).range(file.range()).locator(file.locator());
  }

  private static List<SortedFile> files(Decoder in) {
    return in.list(_ -> new SortedFile(in.text(), in.number(), in.range(), in.locator()));
  }
}
