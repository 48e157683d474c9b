package io.refloat.drill.load;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ListTablesReply;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.TableSummary;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.table.FamilySchema;
import io.refloat.protocol.table.KeyRange;
import io.refloat.protocol.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The tables and operations of the {@link ToyStore}. An operation runs the moment it arrives. */
final class ToyCoordinator {
  static final List<String> SERVERS = List.of("s1", "s2");

  final Map<String, ToyTable> tables = new TreeMap<>();
  final List<Operation> operations = new ArrayList<>();
  long version = 1;

  private final Map<String, Long> idsByToken = new TreeMap<>();
  private final Predicate<Flaw> strikes;

  ToyCoordinator(Predicate<Flaw> strikes) {
    this.strikes = strikes;
  }

  long submit(SubmitRequest request) {
    return idsByToken.computeIfAbsent(
        request.getToken(),
        _ -> {
          long id = operations.size() + 1L;
          operations.add(Operation.newBuilder().setId(id).setState(run(request)).build());
          return id;
        });
  }

  private Operation.State run(SubmitRequest request) {
    if (request.hasCreateTable() == tables.containsKey(request.getTable())) {
      return Operation.State.ROLLED_BACK;
    } else if (request.hasSplitShard() && strikes.test(Flaw.COMPLETES_WITHOUT_EFFECT)) {
      return Operation.State.COMPLETED;
    } else if (request.hasSplitShard() && strikes.test(Flaw.NEVER_ENDS)) {
      return Operation.State.RUNNING;
    }
    version++;
    return !apply(request) || (request.hasSplitShard() && strikes.test(Flaw.ROLLS_BACK_WITH_EFFECT))
        ? Operation.State.ROLLED_BACK
        : Operation.State.COMPLETED;
  }

  private boolean apply(SubmitRequest request) {
    ToyTable table =
        tables.computeIfAbsent(request.getTable(), _ -> new ToyTable(version, strikes));
    switch (request.getKindCase()) {
      case CREATE_TABLE -> {
        setFamilies(table, request.getCreateTable().getFamiliesList());
        open(table, "");
        request.getCreateTable().getSplitKeysList().forEach(key -> open(table, key.toStringUtf8()));
      }
      case ALTER_TABLE -> {
        setFamilies(table, request.getAlterTable().getSetFamiliesList());
        request.getAlterTable().getDropFamiliesList().forEach(name -> dropFamily(table, name));
      }
      case DROP_TABLE -> tables.remove(request.getTable());
      case SPLIT_SHARD -> {
        return split(table, request.getSplitShard().getKey().toStringUtf8());
      }
      case MERGE_SHARDS -> {
        return merge(table, request.getMergeShards().getKey().toStringUtf8());
      }
      case MOVE_SHARD -> {
        var shard = table.shards.floorEntry(request.getMoveShard().getKey().toStringUtf8());
        int server = SERVERS.indexOf(request.getMoveShard().getServer()) + 1;
        var moved = shard.getValue().toBuilder().setIncarnation(server).setEpoch(++version);
        table.shards.put(shard.getKey(), moved.build());
      }
      default -> throw new IllegalArgumentException("not a toy's operation");
    }
    return true;
  }

  private static void setFamilies(ToyTable table, List<FamilySchema> families) {
    families.forEach(family -> table.families.put(family.getName(), family.getMaxVersions()));
  }

  private void dropFamily(ToyTable table, String name) {
    table.families.remove(name);
    if (!strikes.test(Flaw.KEEPS_A_DROPPED_FAMILY)) {
      table.dropCells(name);
    }
  }

  private boolean split(ToyTable table, String key) {
    if (table.shards.containsKey(key)) {
      return false;
    }
    open(table, table.shards.floorKey(key));
    open(table, key);
    return true;
  }

  private boolean merge(ToyTable table, String key) {
    String next = table.shards.higherKey(key);
    if (next == null) {
      return false;
    }
    table.shards.remove(next);
    open(table, table.shards.floorKey(key));
    return true;
  }

  private void open(ToyTable table, String start) {
    version++;
    table.shards.put(
        start,
        ShardLocation.newBuilder()
            .setShardId(version)
            .setEpoch(version)
            .setState(ShardLocation.State.OPEN)
            .setIncarnation(1 + version % SERVERS.size())
            .build());
  }

  WatchMapReply map(String name) {
    ToyTable table = tables.get(name);
    if (table == null) {
      throw Status.NOT_FOUND.withDescription("no table " + name).asRuntimeException();
    }
    var page = MapPage.newBuilder();
    table.shards.forEach(
        (start, shard) -> {
          String end = Objects.requireNonNullElse(table.shards.higherKey(start), "");
          var range =
              KeyRange.newBuilder()
                  .setStart(ByteString.copyFromUtf8(start))
                  .setEnd(ByteString.copyFromUtf8(end));
          page.addShards(shard.toBuilder().setRange(range));
        });
    for (String server : SERVERS) {
      page.addServers(
          ServerLocation.newBuilder()
              .setName(server)
              .setIncarnation(SERVERS.indexOf(server) + 1)
              .setAddress(ToyStore.addressOf(server).toString()));
    }
    return WatchMapReply.newBuilder()
        .setSchema(schema(name, table))
        .setVersion(version)
        .setWhole(true)
        .addPages(MapPages.pack(page.build()))
        .build();
  }

  ListTablesReply list() {
    var reply = ListTablesReply.newBuilder();
    tables.forEach(
        (name, table) -> reply.addTables(TableSummary.newBuilder().setSchema(schema(name, table))));
    return reply.build();
  }

  static ClusterStatus status() {
    var status = ClusterStatus.newBuilder().setClusterVersion(ClusterVersion.NEWEST.number());
    SERVERS.forEach(
        name ->
            status.addServers(
                ServerStatus.newBuilder().setName(name).setState(ServerStatus.State.LIVE)));
    return status.build();
  }

  private static TableSchema schema(String name, ToyTable table) {
    var schema = TableSchema.newBuilder().setId(table.id).setName(name);
    table.families.forEach(
        (family, versions) ->
            schema.addFamilies(FamilySchema.newBuilder().setName(family).setMaxVersions(versions)));
    return schema.build();
  }
}
