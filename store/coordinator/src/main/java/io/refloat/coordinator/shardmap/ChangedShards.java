package io.refloat.coordinator.shardmap;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableState;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ShardLocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The shards of one table that have changed since some version of its map. The core's thread only
 * picks them out, and one other thread packs them.
 */
final class ChangedShards {
  /** Before it is compressed. A client has one page at a time on its way, whatever it asked for. */
  private static final int PAGE_BYTES = 384 << 10;

  private final TableDescriptor schema;
  private final long since;
  private final long version;
  private final List<ShardState> shards = new ArrayList<>();
  private final Map<IncarnationId, ServerState> servers = new HashMap<>();

  /** What has changed after version {@code since}, which is the whole map if that is 0. */
  ChangedShards(ClusterState state, TableState table, long since) {
    this.schema = table.schema();
    this.since = since;
    this.version = table.mapVersion();
    if (since == 0) {
      pickAll(state, table);
    } else {
      pickNewer(state, table);
    }
  }

  /** The table of that name, if clients may see it. */
  static Optional<TableState> serving(ClusterState state, String name) {
    return state.tableNamed(name).filter(table -> table.stage() == TableState.Stage.SERVING);
  }

  /** Whether some of the table's shards wait for a fence, or the last to change has no owner. */
  static boolean awaitsHeirs(ClusterState state, TableState table) {
    ShardId newest = table.shardsNewestFirst().iterator().next();
    return !state.shard(newest).assignment().hasLivingOwner()
        || state.servers().recoveries().stream()
            .anyMatch(
                it ->
                    it.stage() == RecoveryState.Stage.FENCING
                        && table.shardsOn(it.incarnation()) > 0);
  }

  ShardMapDelta pack() {
    shards.sort(Comparator.comparing(shard -> shard.range().start()));
    var pages = new ArrayList<ByteString>();
    var page = new ArrayList<ShardLocation>();
    int bytes = 0;
    for (ShardState shard : shards) {
      page.add(locationOf(shard));
      bytes += page.getLast().getSerializedSize();
      if (bytes >= PAGE_BYTES) {
        pages.add(pageOf(page));
        page.clear();
        bytes = 0;
      }
    }
    if (!page.isEmpty()) {
      pages.add(pageOf(page));
    }
    return new ShardMapDelta(StateWire.schema(schema), since, version, List.copyOf(pages));
  }

  /** Copies references, and looks into no shard. */
  private void pickAll(ClusterState state, TableState table) {
    table.shards().forEach(id -> shards.add(state.shard(id)));
    table.servers().forEach(server -> servers.put(server, state.servers().get(server)));
  }

  private void pickNewer(ClusterState state, TableState table) {
    for (ShardId id : table.shardsNewestFirst()) {
      ShardState shard = state.shard(id);
      if (shard.version() <= since) {
        break;
      }
      shards.add(shard);
      if (shard.assignment().hasLivingOwner()) {
        servers.computeIfAbsent(shard.server(), state.servers()::get);
      }
    }
  }

  private ByteString pageOf(List<ShardLocation> locations) {
    var page = MapPage.newBuilder().addAllShards(locations);
    var owners = new TreeSet<Long>();
    locations.forEach(location -> owners.add(location.getIncarnation()));
    for (long owner : owners.tailSet(IncarnationId.NONE.value(), false)) {
      ServerState server = Objects.requireNonNull(servers.get(new IncarnationId(owner)));
      page.addServersBuilder()
          .setIncarnation(owner)
          .setName(server.name())
          .setAddress(server.address().toString());
    }
    return MapPages.pack(page.build());
  }

  private static ShardLocation locationOf(ShardState shard) {
    return ShardLocation.newBuilder()
        .setShardId(shard.id().value())
        .setRange(StateWire.range(shard.range()))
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
