package io.refloat.drill.standin;

import io.refloat.client.ShardInfo;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A cluster's worth of stand-ins. Each has a port of its own, but they share their connections to
 * the coordinators, and their search for the active one. For any thread.
 */
public final class StandIns implements AutoCloseable {
  private static final int RACKS = 15;

  private final List<StandIn> all = new ArrayList<>();
  private final Map<String, StandIn> byName = new HashMap<>();

  /** They listen at once, and do nothing more until they {@link #join}. */
  public StandIns(int count, List<Address> coordinators, Network network) {
    var active = new ActiveCoordinator(coordinators, network, Environment.system());
    for (int i = 1; i <= count; i++) {
      var standIn = new StandIn("stand-in-" + i, network, active);
      all.add(standIn);
      byName.put(standIn.name(), standIn);
    }
  }

  /** Returns when all have joined. They are live once their first heartbeats have been heard. */
  public void join() {
    IntStream.range(0, all.size())
        .mapToObj(i -> all.get(i).join("rack-" + (i % RACKS + 1)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  public String anyName(RandomGenerator random) {
    return any(random).name();
  }

  /** Has one shard report a flush or a compaction. Returns 1 if it was recorded, and else 0. */
  public long reportOne(RandomGenerator random) {
    return any(random).report(1).join();
  }

  /**
   * Has every shard report, and returns how many reports were recorded. A coordinator that has lost
   * a shard's last report refuses its next, and then this throws.
   */
  public long reportAll() {
    return all.stream().mapToLong(standIn -> standIn.report(Integer.MAX_VALUE).join()).sum();
  }

  /** Whether the server that the map names has that shard open, in that epoch. */
  public boolean host(ShardInfo shard) {
    StandIn owner = shard.server() == null ? null : byName.get(shard.server().getName());
    return owner != null && owner.hosts(shard.id(), shard.epoch());
  }

  public int openShards() {
    return all.stream().mapToInt(StandIn::shardCount).sum();
  }

  @Override
  public void close() {
    all.forEach(StandIn::close);
  }

  private StandIn any(RandomGenerator random) {
    return all.get(random.nextInt(all.size()));
  }
}
