package io.refloat.coordinator.balancing;

import com.google.common.primitives.Ints;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.CrashCount;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardContents;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TargetState;
import io.refloat.protocol.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** A cluster of numbers, on which each proposed move is carried out at once. */
final class PaperCluster {
  final List<ServerState> servers = new ArrayList<>();
  final Map<ShardId, ShardState> shards = new LinkedHashMap<>();
  final LoadHistory history = new LoadHistory(BalancerSettings.DEFAULT);
  final RecentMoves recent = new RecentMoves();
  final Map<TableId, ClusterSample.TableFacts> tables = new HashMap<>();
  ToIntFunction<ShardState> rates = _ -> 10;
  int moves;

  PaperCluster(int serverCount, int racks) {
    for (int i = 0; i < serverCount; i++) {
      servers.add(
          new ServerState(
              new IncarnationId(i + 1),
              "s" + i,
              "r" + i % racks,
              new Address("s" + i, 1),
              i,
              ServerState.Stage.LIVE));
    }
  }

  /** Shard i of the table goes to the server at the index that {@code place} gives. */
  List<ShardState> addTable(int count, IntUnaryOperator place) {
    var table = new TableId(tables.size() + 1);
    tables.put(table, new ClusterSample.TableFacts("t" + table.value(), 0));
    var added = new ArrayList<ShardState>();
    for (int i = 0; i < count; i++) {
      var range = new RowKeyRange(key(i), key((i + 1) % count));
      added.add(
          put(
              new ShardId(shards.size() + 1),
              table,
              range,
              ShardContents.EMPTY,
              servers.get(place.applyAsInt(i)).incarnation()));
    }
    return added;
  }

  void giveFile(ShardState shard, long bytes) {
    giveFile(shard, "file of " + shard.id(), bytes);
  }

  void giveFile(ShardState shard, String path, long bytes) {
    var contents =
        new ShardContents(List.of(new SortedFileRef(path, bytes, shard.range())), List.of());
    put(shard.id(), shard.table(), shard.range(), contents, shard.server());
  }

  /** Lets a round pass, in which nothing is done. */
  ClusterSample sample() {
    var loads = new HashMap<IncarnationId, Map<ShardId, ReportedLoads.Load>>();
    shards
        .values()
        .forEach(
            shard ->
                loads
                    .computeIfAbsent(shard.server(), _ -> new HashMap<>())
                    .put(shard.id(), new ReportedLoads.Load(rates.applyAsInt(shard), 0)));
    recent.nextRound();
    var sample =
        new ClusterSample(servers, tables, List.copyOf(shards.values()), loads, recent.copy());
    history.add(sample);
    return sample;
  }

  void balanceFor(int rounds) {
    for (int i = 0; i < rounds; i++) {
      MovePlanner.plan(sample(), history)
          .forEach(move -> move(move.shards().getFirst(), move.target()));
    }
  }

  void move(ShardState shard, IncarnationId target) {
    put(shard.id(), shard.table(), shard.range(), shard.contents(), target);
    recent.moved(shard.id(), target, false);
    moves++;
  }

  /** Over the servers, of the sum for the shards on each. */
  IntSummaryStatistics onServers(ToIntFunction<ShardState> figure) {
    Map<IncarnationId, Integer> sums =
        shards.values().stream()
            .collect(Collectors.groupingBy(ShardState::server, Collectors.summingInt(figure)));
    return servers.stream()
        .mapToInt(it -> sums.getOrDefault(it.incarnation(), 0))
        .summaryStatistics();
  }

  private ShardState put(
      ShardId id, TableId table, RowKeyRange range, ShardContents contents, IncarnationId server) {
    var assignment =
        new Assignment(
            Assignment.Phase.OPEN, server, new AssignmentEpoch(1), 0, 0, CrashCount.NONE);
    var shard = new ShardState(id, table, range, contents, assignment, new TargetState.Open(), 0);
    shards.put(id, shard);
    return shard;
  }

  static RowKey key(int index) {
    return index == 0 ? RowKey.UNBOUNDED : new RowKey(Ints.toByteArray(index));
  }
}
