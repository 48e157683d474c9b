package io.refloat.coordinator.api;

import io.refloat.coordinator.core.Wire;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Schema;
import io.refloat.coordinator.state.Server;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.Table;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.WatchMapReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The shards of one table that have changed since some version of its map. The core's thread only
 * picks them out. The reply is built once, elsewhere if it is large, for all who were at that
 * version.
 */
final class MapNews {
  private static final int BUILT_IN_PLACE = 64;

  private final Schema schema;
  private final long since;
  private final long version;
  private final List<Shard> shards = new ArrayList<>();
  private final Map<Incarnation, Server> servers = new HashMap<>();
  private final AtomicBoolean building = new AtomicBoolean();
  private final CompletableFuture<WatchMapReply> reply = new CompletableFuture<>();

  /** What has changed after version {@code since}, which is the whole map if that is 0. */
  MapNews(ClusterState state, Table table, long since) {
    this.schema = table.schema();
    this.since = since;
    this.version = table.mapVersion();
    for (ShardId id : table.shardsNewestFirst()) {
      Shard shard = state.shard(id);
      if (shard.version() <= since) {
        break;
      }
      shards.add(shard);
      if (shard.assignment().hasLivingOwner()) {
        servers.computeIfAbsent(shard.server(), state.servers()::get);
      }
    }
  }

  boolean isLatestOf(Table table, long sinceVersion) {
    return schema.table().equals(table.id())
        && version == table.mapVersion()
        && since == sinceVersion;
  }

  /** Safe to call from any thread. Sending a large reply, too, is left to another thread. */
  CompletableFuture<WatchMapReply> reply(Environment environment) {
    if (shards.size() <= BUILT_IN_PLACE) {
      return build();
    }
    var answer = new CompletableFuture<WatchMapReply>();
    environment.start("map", () -> build().thenAccept(answer::complete));
    return answer;
  }

  private CompletableFuture<WatchMapReply> build() {
    if (!building.getAndSet(true)) {
      var message =
          WatchMapReply.newBuilder()
              .setSchema(Wire.schema(schema))
              .setVersion(version)
              .setWhole(since == 0);
      shards.stream()
          .sorted(Comparator.comparing(shard -> shard.range().start()))
          .forEach(shard -> message.addShards(locationOf(shard)));
      for (Server server : servers.values()) {
        message
            .addServersBuilder()
            .setIncarnation(server.incarnation().value())
            .setName(server.name())
            .setAddress(server.address().toString());
      }
      reply.complete(message.build());
    }
    return reply;
  }

  private static ShardLocation locationOf(Shard shard) {
    return ShardLocation.newBuilder()
        .setShardId(shard.id().value())
        .setRange(Wire.range(shard.range()))
        .setEpoch(shard.epoch().value())
        .setIncarnation(shard.assignment().hasLivingOwner() ? shard.server().value() : 0)
        .setState(
            switch (shard.phase()) {
              case OPENING -> ShardLocation.State.OPENING;
              case OPEN -> ShardLocation.State.OPEN;
              case CLOSING -> ShardLocation.State.CLOSING;
              case CLOSED -> ShardLocation.State.CLOSED;
              case RECOVERING -> ShardLocation.State.RECOVERING;
            })
        .build();
  }
}
