package io.refloat.coordinator.placement;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import io.refloat.coordinator.placement.LoadRanking.ShardRate;
import io.refloat.coordinator.placement.ReportedLoads.Load;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.control.ShardLoad;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a server has said of its shards' loads in one heartbeat, with all the sums that the core
 * needs. The thread that receives it adds it up. It never changes, so any thread may read it, and
 * it keeps no object for each shard, which the collector would copy for as long as it lives.
 */
public final class LoadReport extends AbstractMap<ShardId, Load> {
  public static final LoadReport NONE = new LoadReport(List.of());

  /** So that no sum over a server's shards can overflow. */
  private static final long MOST_UNFLUSHED_BYTES = 1L << 40;

  /** What a server of an older build gives for every shard. */
  private static final TableId UNNAMED = new TableId(0);

  private final long[] ids;
  private final int[] rates;
  private final long[] unflushed;
  private final Map<TableId, Long> ratesOfTables = new HashMap<>();
  private final Map<TableId, Long> unflushedOfTables = new HashMap<>();
  private final long totalRate;
  private final long totalUnflushed;
  private final List<ShardRate> busiestFirst;

  public LoadReport(List<ShardLoad> loads) {
    List<ShardLoad> byId =
        loads.stream().sorted(Comparator.comparingLong(ShardLoad::getShardId)).toList();
    ids = new long[byId.size()];
    rates = new int[ids.length];
    unflushed = new long[ids.length];
    for (int i = 0; i < ids.length; i++) {
      ShardLoad load = byId.get(i);
      ids[i] = load.getShardId();
      rates[i] = Math.max(load.getRequestsPerSecond(), 0);
      unflushed[i] = Math.clamp(load.getUnflushedBytes(), 0, MOST_UNFLUSHED_BYTES);
      if (unflushed[i] > 0) {
        unflushedOfTables.merge(new TableId(load.getTableId()), unflushed[i], Long::sum);
      }
      if (rates[i] > 0) {
        ratesOfTables.merge(new TableId(load.getTableId()), (long) rates[i], Long::sum);
      }
    }
    totalRate = Arrays.stream(rates).asLongStream().sum();
    totalUnflushed = Arrays.stream(unflushed).sum();
    busiestFirst =
        IntStream.range(0, ids.length)
            .filter(i -> rates[i] > 0)
            .mapToObj(i -> new ShardRate(new ShardId(ids[i]), rates[i]))
            .collect(Comparators.greatest(LoadRanking.RANKED_SHARDS, LoadRanking.BY_RATE));
  }

  long totalRate() {
    return totalRate;
  }

  long totalUnflushedBytes() {
    return totalUnflushed;
  }

  Map<TableId, Long> unflushedOfTables() {
    return unflushedOfTables;
  }

  List<ShardRate> busiestFirst() {
    return busiestFirst;
  }

  /** The state is looked at only if the server has not named its shards' tables. */
  Map<TableId, Long> ratesOfTables(ClusterState state) {
    if (!ratesOfTables.containsKey(UNNAMED)) {
      return ratesOfTables;
    }
    var found = new HashMap<TableId, Long>();
    forEach(
        (id, load) ->
            state
                .findShard(id)
                .ifPresent(
                    it -> found.merge(it.table(), (long) load.requestsPerSecond(), Long::sum)));
    return found;
  }

  @Override
  public @Nullable Load get(@Nullable Object shard) {
    int index = shard instanceof ShardId(long id) ? Arrays.binarySearch(ids, id) : -1;
    return index < 0 ? null : loadAt(index);
  }

  @Override
  public boolean containsKey(@Nullable Object shard) {
    return get(shard) != null;
  }

  @Override
  public Set<Entry<ShardId, Load>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<ShardId, Load>> iterator() {
        return Iterators.transform(
            IntStream.range(0, ids.length).iterator(),
            i -> Map.entry(new ShardId(ids[i]), loadAt(i)));
      }

      @Override
      public int size() {
        return ids.length;
      }
    };
  }

  private Load loadAt(int index) {
    return new Load(rates[index], unflushed[index]);
  }
}
