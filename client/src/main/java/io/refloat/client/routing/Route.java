package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ShardLocation;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One shard as the map last showed it, with the requests that rely on that. */
final class Route {
  final long tableId;
  final long shardId;
  final long epoch;
  final byte[] start;
  final ShardLocation.State state;
  final @Nullable Address server;
  final Set<Request> requests = new LinkedHashSet<>();

  Route(long tableId, ShardLocation location, @Nullable Address server) {
    this.tableId = tableId;
    this.shardId = location.getShardId();
    this.epoch = location.getEpoch();
    this.start = location.getRange().getStart().toByteArray();
    this.state = location.getState();
    this.server = server;
  }

  /** Whether an attempt made by way of {@code earlier} is already going to the right place. */
  boolean sameOwnerAs(Route earlier) {
    return shardId == earlier.shardId && epoch == earlier.epoch && server != null;
  }
}
