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

/**
 * One round of placing shards. The heaviest shard goes first, each to the server with the least
 * weight so far. Weight is counted in average shards, and a shard's is its own one, plus its share
 * of the requests, plus the log that must be replayed for it. Replay weighs so much that during a
 * recovery it decides, because the heir with the most to replay sets the blackout.
 */
public final class Placement {
  private static final double REPLAY_BYTES_PER_SHARD = 64 << 10;

  /** When many servers die together, in about this many batches each survivor gets its share. */
  private static final int BATCHES_PER_HEIR = 4;

  private final ClusterState state;
  private final Loads loads;
  private final double meanRate;
  private final List<Candidate> candidates = new ArrayList<>();

  private static final class Candidate {
    final Server server;
    final int turn;
    final List<ShardId> given = new ArrayList<>();
    double weight;
    int shardsOfTable;

    Candidate(Server server, int turn, double weight) {
      this.server = server;
      this.turn = turn;
      this.weight = weight;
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
      candidates.add(new Candidate(server, candidates.size(), weight));
    }
  }

  /**
   * The shards that each server should open.
   *
   * @param shunned whether a shard should go to any server but its last, where there is another
   */
  public Map<Incarnation, List<ShardId>> place(List<Shard> shards, Predicate<Shard> shunned) {
    keepLightest(heirsFor(shards));
    var byTable = new LinkedHashMap<TableId, List<Shard>>();
    shards.stream()
        .sorted(Comparator.<Shard>comparingDouble(this::weigh).reversed())
        .forEach(
            shard -> byTable.computeIfAbsent(shard.table(), _ -> new ArrayList<>()).add(shard));
    byTable.forEach((table, ofTable) -> place(state.table(table), ofTable, shunned));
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
   * call and a record of its own. So each takes survivors in proportion to its share of the
   * orphans.
   */
  private long heirsFor(List<Shard> shards) {
    if (!shards.stream()
        .allMatch(shard -> state.servers().recoveryOf(shard.server()).isPresent())) {
      return candidates.size();
    }
    long orphans =
        state.servers().recoveries().stream()
            .filter(recovery -> recovery.stage() != Recovery.Stage.ENDED)
            .mapToLong(recovery -> recovery.orphans().size())
            .sum();
    return BATCHES_PER_HEIR
        * Math.ceilDiv((long) candidates.size() * shards.size(), Math.max(orphans, 1));
  }

  private void keepLightest(long count) {
    if (count < candidates.size()) {
      candidates.sort(Comparator.comparingDouble(candidate -> candidate.weight));
      candidates.subList((int) count, candidates.size()).clear();
    }
  }

  private void place(Table table, List<Shard> shards, Predicate<Shard> shunned) {
    var lightest =
        new PriorityQueue<>(
            Comparator.comparingDouble(Candidate::rank).thenComparingInt(each -> each.turn));
    for (Candidate candidate : candidates) {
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
