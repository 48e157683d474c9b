package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Recovery;
import io.refloat.coordinator.state.Server;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.Table;
import io.refloat.coordinator.state.TableId;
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
public final class Placement {
  private static final double REPLAY_BYTES_PER_SHARD = 64 << 10;

  /** Each of them reads all of it, from the same three disks. */
  private static final int MOST_HEIRS_OF_A_SHORT_TAIL = 32;

  private static final long TAIL_BYTES_PER_HEIR = 16 << 20;

  /** Enough for most logs to need just one heir. */
  private static final double EXCESS_AT_A_COLD_START = 1.01;

  private final ClusterState state;
  private final Loads loads;
  private final double meanRate;
  private final List<Candidate> candidates = new ArrayList<>();

  private static final class Candidate {
    final Server server;
    final int turn;
    final int shardsBefore;
    final List<ShardId> given = new ArrayList<>();
    double weight;
    int shardsOfTable;

    Candidate(Server server, int turn, int shardsBefore, double weight) {
      this.shardsBefore = shardsBefore;
      this.server = server;
      this.turn = turn;
      this.weight = weight;
    }

    int shards() {
      return shardsBefore + given.size();
    }

    /** A table's own shards count twice, so that each table is spread as well as the whole. */
    double rank() {
      return weight + shardsOfTable;
    }
  }

  /** A round among {@code servers}, of which there is at least one. */
  public Placement(ClusterState state, Loads loads, List<Server> servers) {
    this.state = state;
    this.loads = loads;
    this.meanRate = loads.meanRate(state.shards().size());
    for (Server server : rackByRack(servers)) {
      Incarnation id = server.incarnation();
      double weight =
          weigh(state.shardsOn(id).size(), loads.rateOf(id), loads.bytesBeingReplayed(id));
      candidates.add(new Candidate(server, candidates.size(), state.shardsOn(id).size(), weight));
    }
  }

  /**
   * The shards that each server should open.
   *
   * @param shunned whether a shard should go to any server but its last, where there is another
   */
  public Map<Incarnation, List<ShardId>> place(List<Shard> shards, Predicate<Shard> shunned) {
    var byDeadOwner = new TreeMap<Incarnation, List<Shard>>();
    for (Shard shard : shards) {
      boolean isOrphan = state.servers().recoveryOf(shard.server()).isPresent();
      byDeadOwner
          .computeIfAbsent(isOrphan ? shard.server() : Incarnation.NONE, _ -> new ArrayList<>())
          .add(shard);
    }
    long orphans = Math.max(expectedOrphans(), 1);
    boolean isColdStart = 2 * orphans > state.shards().size();
    byDeadOwner.forEach(
        (dead, group) ->
            placeAmong(
                isColdStart && !dead.equals(Incarnation.NONE)
                    ? withRoomFor(group.size(), dead)
                    : lightest(heirsFor(dead, group.size(), orphans)),
                group,
                shunned));
    var placed = new LinkedHashMap<Incarnation, List<ShardId>>();
    for (Candidate candidate : candidates) {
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
  private long heirsFor(Incarnation dead, int shards, long allOrphans) {
    if (dead.equals(Incarnation.NONE)) {
      return candidates.size();
    }
    long share = Math.ceilDiv((long) candidates.size() * shards, allOrphans);
    return Math.min(share, mostHeirsOf(dead));
  }

  private long mostHeirsOf(Incarnation dead) {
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
  private List<Candidate> withRoomFor(int shards, Incarnation dead) {
    double share =
        Math.ceil((double) state.shards().size() / candidates.size() * EXCESS_AT_A_COLD_START);
    var emptiest =
        new PriorityQueue<>(
            Comparator.comparingInt(Candidate::shards).thenComparingInt(each -> each.turn));
    emptiest.addAll(candidates);
    var heirs = new ArrayList<Candidate>();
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
            .filter(recovery -> recovery.stage() != Recovery.Stage.ENDED)
            .mapToLong(recovery -> recovery.orphans().size())
            .sum();
    long onTheLiving = shardsOn(state.servers().latest().stream().filter(it -> !it.isDead()));
    return orphans + onTheLiving - shardsOn(candidates.stream().map(it -> it.server));
  }

  private long shardsOn(Stream<Server> servers) {
    return servers.mapToLong(server -> state.shardsOn(server.incarnation()).size()).sum();
  }

  private List<Candidate> lightest(long count) {
    return candidates.stream()
        .sorted(Comparator.comparingDouble(candidate -> candidate.weight))
        .limit(count)
        .toList();
  }

  private void placeAmong(List<Candidate> heirs, List<Shard> shards, Predicate<Shard> shunned) {
    var byTable = new LinkedHashMap<TableId, List<Shard>>();
    shards.stream()
        .sorted(Comparator.<Shard>comparingDouble(this::weigh).reversed())
        .forEach(
            shard -> byTable.computeIfAbsent(shard.table(), _ -> new ArrayList<>()).add(shard));
    byTable.forEach((table, ofTable) -> placeAmong(heirs, state.table(table), ofTable, shunned));
  }

  private void placeAmong(
      List<Candidate> heirs, Table table, List<Shard> shards, Predicate<Shard> shunned) {
    var lightest =
        new PriorityQueue<>(
            Comparator.comparingDouble(Candidate::rank).thenComparingInt(each -> each.turn));
    for (Candidate candidate : heirs) {
      candidate.shardsOfTable = table.shardsOn(candidate.server.incarnation());
      lightest.add(candidate);
    }
    for (Shard shard : shards) {
      Candidate chosen = lightest.remove();
      if (chosen.server.incarnation().equals(shard.server())
          && shunned.test(shard)
          && !lightest.isEmpty()) {
        Candidate passedOver = chosen;
        chosen = lightest.remove();
        lightest.add(passedOver);
      }
      chosen.given.add(shard.id());
      chosen.weight += weigh(shard);
      chosen.shardsOfTable++;
      lightest.add(chosen);
    }
  }

  private double weigh(Shard shard) {
    return weigh(1, loads.rateOf(shard), shard.contents().bytesToReplay());
  }

  private double weigh(int shards, long rate, long bytesToReplay) {
    return shards + rate / meanRate + bytesToReplay / REPLAY_BYTES_PER_SHARD;
  }

  /** One from each rack in turn, so that among equals neighbouring shards go to different racks. */
  private static List<Server> rackByRack(List<Server> servers) {
    var racks = new TreeMap<String, Deque<Server>>();
    servers.forEach(
        server -> racks.computeIfAbsent(server.rack(), _ -> new ArrayDeque<>()).add(server));
    var turns = new ArrayList<Server>();
    while (!racks.isEmpty()) {
      racks.values().forEach(rack -> turns.add(rack.remove()));
      racks.values().removeIf(Deque::isEmpty);
    }
    return turns;
  }
}
