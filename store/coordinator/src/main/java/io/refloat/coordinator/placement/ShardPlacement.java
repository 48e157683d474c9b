package io.refloat.coordinator.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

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
  private final Predicate<ServerState> survives;
  private final double meanRate;
  private final List<PlacementCandidate> candidates = new ArrayList<>();

  /**
   * A round among {@code servers}, of which there is at least one.
   *
   * @param survives whether one of the others is still there, and is only to get no shards
   */
  public ShardPlacement(
      ClusterState state,
      ReportedLoads loads,
      List<ServerState> servers,
      Predicate<ServerState> survives) {
    this.survives = survives;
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
    var spread =
        new ShardSpread(
            this::weigh, (table, server) -> state.table(table).shardsOn(server), shunned);
    List<ShardState> others = byDeadOwner.remove(IncarnationId.NONE);
    if (others != null) {
      spread.among(candidates, others);
    }
    if (2 * expectedOrphans() > state.shards().size()) {
      byDeadOwner.forEach((dead, group) -> spread.among(withRoomFor(group.size(), dead), group));
    } else {
      heirsOf(Maps.transformValues(byDeadOwner, List::size))
          .forEach((dead, heirs) -> spread.among(heirs, requireNonNull(byDeadOwner.get(dead))));
    }
    return givenTo(candidates);
  }

  /** The first half of {@link #place}, for servers that may be dead. Any thread can do the rest. */
  public Map<IncarnationId, Heirs> chooseHeirs(List<IncarnationId> owners) {
    var chosen = new LinkedHashMap<IncarnationId, Heirs>();
    heirsOf(Maps.toMap(owners, it -> state.shardsOn(it).size()))
        .forEach(
            (owner, heirs) ->
                chosen.put(
                    owner,
                    new Heirs(
                        heirs.stream().map(it -> it.server).toList(),
                        spreadOfOrphans(loads.reportOf(owner)))));
    return chosen;
  }

  /**
   * If each dead server of a rack spread its shards over all survivors, every shard would need a
   * call and a record of its own, and every heir would look through every log. So each takes heirs
   * of its own, in proportion to its share of the orphans. All heirs then get about as many, since
   * the one with the most sets the blackout.
   */
  private Map<IncarnationId, List<PlacementCandidate>> heirsOf(
      Map<IncarnationId, Integer> orphans) {
    var counts = new LinkedHashMap<IncarnationId, Integer>();
    double heirsPerOrphan = (double) candidates.size() / Math.max(expectedOrphans(), 1);
    double due = 0;
    int taken = 0;
    for (var owner : orphans.entrySet()) {
      due += Math.min(heirsPerOrphan * owner.getValue(), (double) mostHeirsOf(owner.getKey()));
      int count =
          candidates.size() < FEWEST_TO_DIVIDE
              ? candidates.size()
              : Math.clamp(Math.round(due) - taken, 1, candidates.size());
      counts.put(owner.getKey(), count);
      taken += count;
    }
    Iterator<PlacementCandidate> next = Iterators.cycle(leastBusy(taken));
    var heirs = new LinkedHashMap<IncarnationId, List<PlacementCandidate>>();
    counts.forEach(
        (owner, count) -> heirs.put(owner, ImmutableList.copyOf(Iterators.limit(next, count))));
    return heirs;
  }

  /** Rack by rack, so that one call to a rack reaches all the heirs of a dead server. */
  private List<PlacementCandidate> leastBusy(int count) {
    return candidates.stream()
        .sorted(
            Comparator.comparingLong(
                    (PlacementCandidate it) -> loads.bytesBeingReplayed(it.server.incarnation()))
                .thenComparingDouble(it -> it.weight))
        .limit(count)
        .sorted(Comparator.comparing(it -> it.server.rack()))
        .toList();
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

  private long mostHeirsOf(IncarnationId dead) {
    return state
        .deadLog(dead)
        .map(log -> Math.max(MOST_HEIRS_OF_A_SHORT_TAIL, log.tailBytes() / TAIL_BYTES_PER_HEIR))
        .orElse((long) MOST_HEIRS_OF_A_SHORT_TAIL);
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
    Set<IncarnationId> heirs =
        candidates.stream().map(it -> it.server.incarnation()).collect(Collectors.toSet());
    return orphans
        + state.servers().latest().stream()
            .filter(it -> !it.isDead() && !heirs.contains(it.incarnation()) && !survives.test(it))
            .mapToLong(it -> state.shardsOn(it.incarnation()).size())
            .sum();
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
