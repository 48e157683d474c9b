package io.refloat.coordinator.shardmap;

import com.google.common.collect.Iterables;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IdCounters;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableState;
import io.refloat.protocol.table.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The shards of one table that have changed since some version of its map. The core's thread only
 * picks them out, and one other thread packs them.
 */
final class ChangedShards {
  private final TableDescriptor schema;
  private final long since;
  private final long version;
  private final IdCounters counters;
  private final boolean idsHold;
  private final List<ShardState> shards = new ArrayList<>();
  private final Map<IncarnationId, ServerState> servers = new HashMap<>();

  private ChangedShards(ClusterState state, TableState table, long since) {
    this.schema = table.schema();
    this.since = since;
    this.version = table.mapVersion();
    this.counters = state.counters();
    this.idsHold = !table.isRenumberedSince(since);
  }

  static ChangedShards since(long version, ClusterState state, TableState table) {
    var changed = new ChangedShards(state, table, version);
    for (ShardId id : table.shardsNewestFirst()) {
      ShardState shard = state.shard(id);
      if (shard.version() <= version) {
        break;
      }
      changed.add(shard, state);
    }
    return changed;
  }

  /** Up to {@code most} shards, changed or not, from the one that holds that key. */
  static ChangedShards slice(RowKey from, int most, ClusterState state, TableState table) {
    var slice = new ChangedShards(state, table, 0);
    Iterables.limit(table.shardsFrom(from), most).forEach(id -> slice.add(state.shard(id), state));
    return slice;
  }

  /** The table of that name, if clients may see it. */
  static Optional<TableState> serving(ClusterState state, String name) {
    return state.tableNamed(name).filter(table -> table.stage() == TableState.Stage.SERVING);
  }

  /** Whether some of the table's shards wait for a fence, or the last to change has no owner. */
  static boolean awaitsHeirs(ClusterState state, TableState table) {
    ShardId newest = table.shardsNewestFirst().iterator().next();
    return !state.shard(newest).assignment().hasLivingOwner()
        || state.servers().runningRecoveries().stream()
            .anyMatch(
                it ->
                    it.stage() == RecoveryState.Stage.FENCING
                        && table.shardsOn(it.incarnation()) > 0);
  }

  long version() {
    return version;
  }

  /**
   * Whether all that has happened is that shards have been given these epochs, or opened at them.
   */
  boolean onlyOpens(LongPredicate epochs, TableSchema known) {
    return idsHold
        && !shards.isEmpty()
        && shards.stream()
            .allMatch(
                it ->
                    (it.phase() == Phase.OPENING || it.phase() == Phase.OPEN)
                        && epochs.test(it.epoch().value()))
        && StateWire.schemaToServe(schema).equals(known);
  }

  List<MapEntry> entries() {
    return shards.stream()
        .map(
            it ->
                MapEntry.of(it, it.assignment().hasLivingOwner() ? servers.get(it.server()) : null))
        .toList();
  }

  /** For followers who know the range of every shard with an id of up to {@code lastKnownShard}. */
  ShardMapDelta pack(long lastKnownShard) {
    var known = new ArrayList<MapEntry>();
    var added = new ArrayList<MapEntry>();
    entries().forEach(it -> (idsHold && it.id() <= lastKnownShard ? known : added).add(it));
    // Each heir's shards then come together, and their epochs count up.
    known.sort(Comparator.comparingLong(MapEntry::epoch));
    added.sort(MapEntry.BY_KEY);
    var pages = new ArrayList<>(PackedMapPage.of(known, true));
    pages.addAll(PackedMapPage.of(added, false));
    return new ShardMapDelta(StateWire.schemaToServe(schema), since, version, counters, pages);
  }

  /**
   * The whole map, given entries that cover every key and are no older than these changes' start.
   */
  ShardMapDelta packOver(List<MapEntry> earlier) {
    var changed = new TreeMap<RowKey, MapEntry>();
    entries().forEach(it -> changed.put(it.range().start(), it));
    var all = new ArrayList<>(changed.values());
    for (MapEntry entry : earlier) {
      Map.Entry<RowKey, MapEntry> newer = changed.floorEntry(entry.range().start());
      if (newer == null || newer.getValue().range().clippedTo(entry.range()).isEmpty()) {
        all.add(entry);
      }
    }
    all.sort(MapEntry.BY_KEY);
    return new ShardMapDelta(
        StateWire.schemaToServe(schema), 0, version, counters, PackedMapPage.of(all, false));
  }

  private void add(ShardState shard, ClusterState state) {
    shards.add(shard);
    if (shard.assignment().hasLivingOwner()) {
      servers.computeIfAbsent(shard.server(), state.servers()::get);
    }
  }
}
