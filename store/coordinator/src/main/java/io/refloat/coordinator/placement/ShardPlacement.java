package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One round of placing shards. The heaviest shard goes first, each to the server with the least
 * weight so far. Weight is counted in average shards, and a shard's is its own one, plus its share
 * of the requests, plus the log that must be replayed for it. Replay weighs so much that during a
 * recovery it decides, because the heir with the most to replay sets the blackout.
 */
public final class ShardPlacement {
  /** So much replay weighs as one shard does. */
  public static final long REPLAY_BYTES_PER_SHARD = 64 << 10;

  /** Each of them reads all of it, from the same three disks. */
  private static final int MOST_HEIRS_OF_A_SHORT_TAIL = 32;

  private static final long TAIL_BYTES_PER_HEIR = 16 << 20;

  /** Fewer survivors cannot be divided evenly among dead servers, so all inherit from each. */
  private static final int FEWEST_TO_DIVIDE = 8;

  /** Enough for most logs to need just one heir. */
  private static final double EXCESS_AT_A_COLD_START = 1.01;

  private final ClusterState state;
  private final ReportedLoads loads;
  private final double meanRate;
  private final List<PlacementCandidate> candidates = new ArrayList<>();

  /** A round among {@code servers}, of which there is at least one. */
  public ShardPlacement(ClusterState state, ReportedLoads loads, List<ServerState> servers) {
    this.state = state;
    this.loads = loads;
    this.meanRate = loads.meanRate(state.shards().size());
    for (ServerState server : rackByRack(servers)) {
      IncarnationId id = server.incarnation();
      double weight =
          weigh(state.shardsOn(id).size(), loads.rateOf(id), loads.bytesBeingReplayed(id));
      candidates.add(
          new PlacementCandidate(server, candidates.size(), state.shardsOn(id).size(), weight));
    }
  }

  /**
   * The shards that each server should open.
   *
   * @param shunned whether a shard should go to any server but its last, where there is another
   */
  public Map<IncarnationId, List<ShardId>> place(
      List<ShardState> shards, Predicate<ShardState> shunned) {
    var byDeadOwner = new TreeMap<IncarnationId, List<ShardState>>();
    for (ShardState shard : shards) {
      byDeadOwner
          .computeIfAbsent(
              state.servers().recoveryOf(shard.server()).isPresent()
                  ? shard.server()
                  : IncarnationId.NONE,
              _ -> new ArrayList<>())
          .add(shard);
    }
    long orphans = Math.max(expectedOrphans(), 1);
    boolean isColdStart = 2 * orphans > state.shards().size();
    var spread =
        new ShardSpread(
            this::weigh, (table, server) -> state.table(table).shardsOn(server), shunned);
    byDeadOwner.forEach(
        (dead, group) ->
            spread.among(
                isColdStart && !dead.equals(IncarnationId.NONE)
                    ? withRoomFor(group.size(), dead)
                    : lightest(heirsFor(dead, group.size(), orphans)),
                group));
    return givenTo(candidates);
  }

  /**
   * Gives each of some servers, which may be dead, heirs of its own among the others. All heirs get
   * about as many, since the one with the most sets the blackout.
   */
  public Map<IncarnationId, Heirs> chooseHeirs(List<IncarnationId> owners) {
    var chosen = new LinkedHashMap<IncarnationId, Heirs>();
    candidates.sort(
        Comparator.comparingLong(
                (PlacementCandidate it) -> loads.bytesBeingReplayed(it.server.incarnation()))
            .thenComparingDouble(it -> it.weight));
    double heirsPerOrphan = (double) candidates.size() / Math.max(expectedOrphans(), 1);
    double due = 0;
    int taken = 0;
    for (IncarnationId owner : owners) {
      due += Math.min(heirsPerOrphan * state.shardsOn(owner).size(), MOST_HEIRS_OF_A_SHORT_TAIL);
      int count =
          candidates.size() < FEWEST_TO_DIVIDE
              ? candidates.size()
              : Math.clamp(Math.round(due) - taken, 1, candidates.size());
      var heirs = new ArrayList<ServerState>();
      while (heirs.size() < count) {
        heirs.add(candidates.get(taken++ % candidates.size()).server);
      }
      chosen.put(owner, new Heirs(heirs, spreadOfOrphans(loads.reportOf(owner))));
    }
    return chosen;
  }

  private ShardSpread spreadOfOrphans(Map<ShardId, ReportedLoads.Load> report) {
    return new ShardSpread(
        it ->
            weigh(
                1,
                report.getOrDefault(it.id(), ReportedLoads.Load.UNKNOWN).requestsPerSecond(),
                it.contents().bytesToReplay()),
        (_, _) -> 0,
        _ -> false);
  }

  private static Map<IncarnationId, List<ShardId>> givenTo(List<PlacementCandidate> candidates) {
    var placed = new LinkedHashMap<IncarnationId, List<ShardId>>();
    for (PlacementCandidate candidate : candidates) {
      if (!candidate.given.isEmpty()) {
        placed.put(candidate.server.incarnation(), candidate.given);
      }
    }
    return placed;
  }

  /**
   * If each dead server of a rack spread its shards over all survivors, every shard would need a
   * call and a record of its own, and every heir would look through every log. So each takes
   * survivors in proportion to its share of the orphans.
   */
  private long heirsFor(IncarnationId dead, int shards, long allOrphans) {
    if (dead.equals(IncarnationId.NONE)) {
      return candidates.size();
    }
    long share = Math.ceilDiv((long) candidates.size() * shards, allOrphans);
    return Math.min(share, mostHeirsOf(dead));
  }

  private long mostHeirsOf(IncarnationId dead) {
    return state
        .deadLog(dead)
        .map(log -> Math.max(MOST_HEIRS_OF_A_SHORT_TAIL, log.tailBytes() / TAIL_BYTES_PER_HEIR))
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The fewest of the emptiest servers that can take so many shards within their share. When most
   * shards are orphans, a log's part of the servers is one or two, and rounding that would leave
   * some with half of their share, and others with one and a half.
   */
  private List<PlacementCandidate> withRoomFor(int shards, IncarnationId dead) {
    double share =
        Math.ceil((double) state.shards().size() / candidates.size() * EXCESS_AT_A_COLD_START);
    var emptiest =
        new PriorityQueue<>(
            Comparator.comparingInt(PlacementCandidate::shards)
                .thenComparingInt(each -> each.turn));
    emptiest.addAll(candidates);
    var heirs = new ArrayList<PlacementCandidate>();
    long most = Math.min(mostHeirsOf(dead), candidates.size());
    for (double room = 0; room < shards && heirs.size() < most; ) {
      heirs.add(emptiest.remove());
      room += Math.max(share - heirs.getLast().shards(), 0);
    }
    return heirs;
  }

  /** A silent rack's servers are declared dead one by one, so those that are missing count too. */
  private long expectedOrphans() {
    long orphans =
        state.servers().recoveries().stream()
            .filter(recovery -> recovery.stage() != RecoveryState.Stage.ENDED)
            .mapToLong(recovery -> recovery.orphans().size())
            .sum();
    long onTheLiving = shardsOn(state.servers().latest().stream().filter(it -> !it.isDead()));
    return orphans + onTheLiving - shardsOn(candidates.stream().map(it -> it.server));
  }

  private long shardsOn(Stream<ServerState> servers) {
    return servers.mapToLong(server -> state.shardsOn(server.incarnation()).size()).sum();
  }

  private List<PlacementCandidate> lightest(long count) {
    return candidates.stream()
        .sorted(Comparator.comparingDouble(candidate -> candidate.weight))
        .limit(count)
        .toList();
  }

  private double weigh(ShardState shard) {
    return weigh(1, loads.rateOf(shard), shard.contents().bytesToReplay());
  }

  private double weigh(int shards, long rate, long bytesToReplay) {
    return shards + rate / meanRate + (double) bytesToReplay / REPLAY_BYTES_PER_SHARD;
  }

  /** One from each rack in turn, so that among equals neighbouring shards go to different racks. */
  private static List<ServerState> rackByRack(List<ServerState> servers) {
    var racks = new TreeMap<String, Deque<ServerState>>();
    servers.forEach(
        server -> racks.computeIfAbsent(server.rack(), _ -> new ArrayDeque<>()).add(server));
    var turns = new ArrayList<ServerState>();
    while (!racks.isEmpty()) {
      racks.values().forEach(rack -> turns.add(rack.remove()));
      racks.values().removeIf(Deque::isEmpty);
    }
    return turns;
  }
}
