package io.refloat.coordinator.api;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.ShardSize;
import io.refloat.protocol.inspection.FindShardsReply;
import io.refloat.protocol.inspection.FindShardsRequest;
import io.refloat.protocol.inspection.ShardSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One call's part of a search through the shards, by table and key. It runs on the core's thread,
 * so it stops early and says where to go on. An index for each filter would instead cost every
 * recovery something, even while nobody looks.
 */
final class ShardSearch {
  private static final int MOST_EXAMINED = 4_000;
  private static final int MOST_FOUND = 100;

  private final FindShardsReply.Builder reply = FindShardsReply.newBuilder();
  private final ClusterState state;
  private final ReportedLoads loads;
  private final Availability availability;
  private final FindShardsRequest request;
  private final IncarnationId server;
  private final int limit;
  private final List<Ranked> candidates = new ArrayList<>();
  private int examined;

  private record Ranked(TableState table, ShardState shard, long rank) {}

  ShardSearch(Availability availability, ReportedLoads loads, FindShardsRequest request) {
    this.availability = availability;
    this.state = availability.state();
    this.loads = loads;
    this.request = request;
    server =
        state
            .servers()
            .named(request.getServer())
            .map(ServerState::incarnation)
            .orElse(IncarnationId.NONE);
    limit = request.getLimit() <= 0 ? MOST_FOUND : Math.min(request.getLimit(), MOST_FOUND);
  }

  FindShardsReply run() {
    String first = request.getFrom().getTable();
    for (TableState table : state.tables()) {
      int order = table.name().compareTo(first);
      if (order == 0 || (order > 0 && !request.getOnlyThatTable())) {
        search(table, order == 0 ? StateWire.key(request.getFrom().getKey()) : RowKey.UNBOUNDED);
      }
      if (reply.hasNext()) {
        break;
      }
    }
    if (isRanked()) {
      List<ShardSummary> highest =
          candidates.stream()
              .collect(Comparators.greatest(limit, Comparator.comparingLong(Ranked::rank)))
              .stream()
              .map(it -> summary(it.table, it.shard).toBuilder().setRank(it.rank).build())
              .toList();
      reply.addAllShards(highest);
    }
    return reply.build();
  }

  private void search(TableState table, RowKey from) {
    if (table.stage() != TableState.Stage.SERVING
        || (request.getOnlyOffline() && availability.offlineShardsOf(table) == 0)
        || (!request.getServer().isEmpty() && table.shardsOn(server) == 0)) {
      return;
    }
    for (ShardId id : table.shardsFrom(from)) {
      ShardState shard = state.shard(id);
      boolean matches = matches(shard);
      if (++examined > MOST_EXAMINED || (matches && reply.getShardsCount() == limit)) {
        var start = ByteString.copyFrom(shard.range().start().bytes());
        reply.getNextBuilder().setTable(table.name()).setKey(start);
        return;
      }
      if (matches && isRanked()) {
        candidates.add(new Ranked(table, shard, rankOf(shard)));
      } else if (matches) {
        reply.addShards(summary(table, shard));
      }
    }
  }

  private boolean isRanked() {
    return request.getOrder() != FindShardsRequest.Order.KEY;
  }

  private long rankOf(ShardState shard) {
    ShardSize size = StatusViews.size(state, shard, loads);
    return switch (request.getOrder()) {
      case REQUESTS -> size.getRequestsPerSecond();
      case STORED -> size.getStoredBytes();
      case UNFLUSHED -> size.getUnflushedBytes();
      case FILES -> size.getFiles();
      case KEY, UNRECOGNIZED -> 0;
    };
  }

  private boolean matches(ShardState shard) {
    return (!request.getOnlyOffline()
            || shard.phase() != Phase.OPEN
            || availability.isOnSilentServer(shard))
        && (request.getServer().isEmpty()
            || (shard.phase() != Phase.CLOSED && shard.server().equals(server)));
  }

  private ShardSummary summary(TableState table, ShardState shard) {
    return ShardSummary.newBuilder()
        .setTable(table.name())
        .setRange(StateWire.range(shard.range()))
        .setState(ShardLocation.State.valueOf(shard.phase().name()))
        .setServer(shard.phase() == Phase.CLOSED ? "" : state.servers().get(shard.server()).name())
        .setServerSilent(availability.isOnSilentServer(shard))
        .setQuarantined(shard.isQuarantined())
        .setSize(StatusViews.size(state, shard, loads))
        .build();
  }
}
