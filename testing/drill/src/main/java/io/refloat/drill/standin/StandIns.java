package io.refloat.drill.standin;

import com.google.common.collect.Lists;
import io.refloat.client.ShardInfo;
import io.refloat.drill.standin.StandIn.Manner;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.admin.ShardLocation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** A cluster's worth of stand-ins, each with a port of its own. For any thread. */
public final class StandIns implements AutoCloseable {
  public static final int RACKS = 15;

  /** What they say of each file. */
  public static final long FILE_BYTES = 64_000_000;

  private static final int REPORTING_AT_ONCE = 8;

  private final List<StandIn> all = new ArrayList<>();
  private final Map<String, StandIn> byName = new HashMap<>();
  private final List<Network> ownNetworks = new ArrayList<>();

  private final CallCounts calls = new CallCounts();

  private StandIns() {}

  /** Quiet ones, which share their connections to the coordinators and their search. */
  public static StandIns sharing(int count, List<Address> coordinators, Network network) {
    var standIns = new StandIns();
    var active = new ActiveCoordinator(coordinators, network, Environment.system());
    for (int i = 0; i < count; i++) {
      standIns.add(Manner.QUIET, StandInFiles.ONLY_NAMES, network, active);
    }
    return standIns;
  }

  /** Busy ones that share nothing, so that coordinators meet what they would in a real cluster. */
  public static StandIns apart(int count, List<Address> coordinators, StandInFiles files) {
    var standIns = new StandIns();
    for (int i = 0; i < count; i++) {
      var network = new GrpcNetwork();
      standIns.ownNetworks.add(network);
      standIns.add(
          Manner.BUSY,
          files,
          network,
          new ActiveCoordinator(coordinators, network, Environment.system()));
    }
    return standIns;
  }

  public List<StandIn> all() {
    return Collections.unmodifiableList(all);
  }

  /** The rack of the server or file node with that number, from 0. */
  public static String rackOf(int number) {
    return "rack-" + (number % RACKS + 1);
  }

  /** Those that all of them get. */
  public CallCounts calls() {
    return calls;
  }

  /** Whether each busy one flushes a shard every 5 s, as Tidewell's servers do. */
  public void setFlushing(boolean on) {
    all.forEach(standIn -> standIn.setFlushing(on));
  }

  /** Returns when all have joined. They are live once their first heartbeats have been heard. */
  public void join() {
    all.stream().map(StandIn::join).toList().forEach(CompletableFuture::join);
  }

  /** How many of them the coordinator counts as live, in their present incarnations. */
  public long liveIn(ClusterStatus status) {
    return status.getServersList().stream()
        .filter(server -> server.getState() == ServerStatus.State.LIVE)
        .filter(
            server ->
                named(server.getName())
                    .filter(held -> held.incarnation() == server.getIncarnation())
                    .isPresent())
        .count();
  }

  public String anyName(RandomGenerator random) {
    return any(random).name();
  }

  /** Has one shard report a flush or a compaction. Returns 1 if it was recorded, and else 0. */
  public long reportOne(RandomGenerator random) {
    return any(random).report(1, 1).join();
  }

  /**
   * Has every shard report so many files, and returns how many reports were recorded. A coordinator
   * that has lost a shard's last report refuses its next, and then this throws.
   */
  public long reportAll(int files) {
    long recorded = 0;
    for (List<StandIn> some : Lists.partition(all, REPORTING_AT_ONCE)) {
      var replies = some.stream().map(standIn -> standIn.report(Integer.MAX_VALUE, files)).toList();
      recorded += replies.stream().mapToLong(CompletableFuture::join).sum();
    }
    return recorded;
  }

  /** What is wrong, unless the map has {@code due} shards and just those are open as it says. */
  public Optional<String> disagreementWith(List<ShardInfo> map, int due) {
    long served =
        map.stream().filter(it -> it.state() == ShardLocation.State.OPEN && host(it)).count();
    return map.size() == due && served == due && openShards() == due
        ? Optional.empty()
        : Optional.of(
            "of %d shards the map has %d, servers have %d, and the two agree on %d"
                .formatted(due, map.size(), openShards(), served));
  }

  /** The files of those shards as the stand-ins know them, now and until they are closed. */
  public TableFiles filesOf(List<ShardInfo> map) {
    Set<Long> ids = map.stream().map(ShardInfo::id).collect(Collectors.toSet());
    return new TableFiles(all.stream().flatMap(it -> it.holdings().watch(ids).stream()).toList());
  }

  /** How often any was told, while not silent, that it had been declared dead. */
  public int evictions() {
    return all.stream().mapToInt(StandIn::evictions).sum();
  }

  public int openShards() {
    return all.stream().mapToInt(standIn -> standIn.holdings().shardCount()).sum();
  }

  @Override
  public void close() {
    all.forEach(StandIn::close);
    ownNetworks.forEach(Network::close);
  }

  private void add(
      Manner manner, StandInFiles files, Network network, ActiveCoordinator coordinator) {
    String name = "stand-in-" + (all.size() + 1);
    String rack = rackOf(all.size());
    all.add(new StandIn(name, rack, manner, files, calls, network, coordinator));
    byName.put(name, all.getLast());
  }

  /** Whether the server that the map names has that shard open, in that epoch. */
  private boolean host(ShardInfo shard) {
    return Optional.ofNullable(shard.server())
        .flatMap(server -> named(server.getName()))
        .filter(held -> held.hosts(shard.id(), shard.epoch()))
        .isPresent();
  }

  private Optional<Holdings> named(String name) {
    return Optional.ofNullable(byName.get(name)).map(StandIn::holdings);
  }

  private StandIn any(RandomGenerator random) {
    return all.get(random.nextInt(all.size()));
  }
}
