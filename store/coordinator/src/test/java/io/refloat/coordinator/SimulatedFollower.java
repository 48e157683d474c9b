package io.refloat.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.table.KeyRange;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A client that does nothing but follow a table's map, and notes what it must never see. */
final class SimulatedFollower {
  final SimulatedNode node;
  final List<ByteString> pages = new ArrayList<>();
  final List<String> wrongs = new ArrayList<>();
  final List<ShardLocation> hints = new ArrayList<>();
  int calls;
  int wholeMaps;
  int notFound;

  private final ActiveCoordinator coordinator;
  private final Map<Long, KeyRange> ranges = new HashMap<>();
  private final WatchMapRequest.Builder known = WatchMapRequest.newBuilder().setWaitMillis(3_000);
  private final NavigableMap<ByteString, ShardLocation> byStart =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  SimulatedFollower(SimulatedCluster cluster, String host, String table, boolean acceptsColumns) {
    node = cluster.simulation.node(host);
    coordinator = new ActiveCoordinator(cluster.addresses, node.network(), node);
    known.setTable(table).setAcceptsColumns(acceptsColumns);
    node.after(Duration.ZERO, this::ask);
  }

  List<ShardLocation> shards() {
    return List.copyOf(byStart.values());
  }

  private void ask() {
    MapUpdate.fetch(
            known.build(),
            request -> {
              calls++;
              return coordinator.call(
                  AdminGrpc.getWatchMapMethod(), request, Duration.ofSeconds(6));
            })
        .whenComplete(
            (news, failure) -> {
              if (failure == null) {
                take(news);
              } else if (Status.fromThrowable(failure).getCode() == Status.Code.NOT_FOUND) {
                notFound++;
              }
              node.after(Duration.ofMillis(failure == null ? 0 : 100), this::ask);
            });
  }

  private void take(MapUpdate news) {
    if (news.hintNumber() != 0) {
      known.setHintNumber(news.hintNumber());
      hints.addAll(SimulatedCluster.shardsIn(news));
      return;
    }
    boolean sameTable = !news.whole() || news.schema().getId() == known.getKnownTableId();
    if (sameTable && news.version() < known.getKnownVersion()) {
      wrongs.add("version " + news.version() + " came after " + known.getKnownVersion());
    }
    if (news.whole()) {
      wholeMaps++;
      byStart.clear();
      known.setKnownTableId(news.schema().getId());
    }
    known.setKnownVersion(news.version());
    pages.addAll(news.pages());
    news.pages().forEach(page -> MapPages.unpack(page).getShardsList().forEach(this::put));
    ByteString end = ByteString.EMPTY;
    for (ShardLocation shard : byStart.values()) {
      if (!shard.getRange().getStart().equals(end)) {
        wrongs.add("version " + news.version() + " has a gap or an overlap at " + shard);
      }
      end = shard.getRange().getEnd();
    }
  }

  private void put(ShardLocation told) {
    ranges.putIfAbsent(told.getShardId(), told.getRange());
    ShardLocation shard =
        told.hasRange()
            ? told
            : told.toBuilder().setRange(requireNonNull(ranges.get(told.getShardId()))).build();
    ByteString start = shard.getRange().getStart();
    ByteString end = shard.getRange().getEnd();
    var overlapped = end.isEmpty() ? byStart.tailMap(start) : byStart.subMap(start, end);
    for (ShardLocation old : overlapped.values()) {
      if (old.getShardId() == shard.getShardId() && old.getEpoch() > shard.getEpoch()) {
        wrongs.add(shard + " came after " + old);
      }
    }
    overlapped.clear();
    byStart.put(start, shard);
  }
}
