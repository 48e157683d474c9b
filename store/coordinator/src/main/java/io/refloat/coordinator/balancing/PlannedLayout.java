package io.refloat.coordinator.balancing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Which server has which shards, as it will be after the moves that have been planned so far. */
final class PlannedLayout {
  final List<Member> members = new ArrayList<>();

  /** Of a server. */
  final double meanShards;

  final double meanLoad;

  private final ClusterSample sample;
  private final Multiset<TableId> tableSizes = HashMultiset.create();
  private final List<Proposal> moves = new ArrayList<>();

  /**
   * A shard that may be moved.
   *
   * @param resting whether it was moved so lately that any other would be better
   */
  record Candidate(ShardState shard, double rate, boolean resting) {}

  static final class Rack {
    final Multiset<TableId> tables = HashMultiset.create();
    int servers;
  }

  /** A server. Its figures count all of its shards, and not just the candidates. */
  static final class Member {
    final ServerState server;
    final Rack rack;
    final Multiset<TableId> tables = LinkedHashMultiset.create();
    final Map<TableId, List<Candidate>> candidates = new LinkedHashMap<>();
    double load;

    Member(ServerState server, Rack rack) {
      this.server = server;
      this.rack = rack;
      rack.servers++;
    }

    int shards() {
      return tables.size();
    }

    List<Candidate> candidatesOf(TableId table) {
      return candidates.getOrDefault(table, List.of());
    }

    Stream<Candidate> rested() {
      return candidates.values().stream().flatMap(List::stream).filter(it -> !it.resting());
    }

    private void add(TableId table, double rate) {
      tables.add(table);
      rack.tables.add(table);
      load += rate;
    }
  }

  /** The sample has at least one server. */
  PlannedLayout(ClusterSample sample, LoadHistory history) {
    this.sample = sample;
    var racks = new HashMap<String, Rack>();
    var byServer = new HashMap<IncarnationId, Member>();
    for (ServerState server : sample.servers()) {
      members.add(new Member(server, racks.computeIfAbsent(server.rack(), _ -> new Rack())));
      byServer.put(server.incarnation(), members.getLast());
    }
    for (ShardState shard : sample.shards()) {
      Member member = byServer.get(shard.server());
      if (member != null && sample.tables().containsKey(shard.table())) {
        add(member, shard, history.rateOf(shard.id()));
      }
    }
    meanShards = (double) tableSizes.size() / members.size();
    meanLoad = members.stream().mapToDouble(member -> member.load).sum() / members.size();
  }

  /** What an operator has just moved stays, however uneven that leaves things. */
  private void add(Member member, ShardState shard, double rate) {
    member.add(shard.table(), rate);
    tableSizes.add(shard.table());
    RecentMoves.Move last = sample.moves().get(shard.id());
    if (last != null && !last.to().equals(shard.server())) {
      last = null;
    }
    if (sample.isAvailable(shard) && (last == null || !last.byOperator())) {
      member
          .candidates
          .computeIfAbsent(shard.table(), _ -> new ArrayList<>())
          .add(new Candidate(shard, rate, last != null));
    }
  }

  /** The load on an average shard. */
  double meanRate() {
    return meanShards == 0 ? 0 : meanLoad / meanShards;
  }

  /** How many of the table's shards each server would have, if they could be cut. */
  double shareOf(TableId table) {
    return (double) tableSizes.count(table) / members.size();
  }

  /** The shard is no candidate after this, so no plan moves one twice. */
  void move(Candidate candidate, Member from, Member to) {
    ShardState shard = candidate.shard();
    List<Candidate> others = from.candidatesOf(shard.table());
    others.removeIf(other -> other.shard().id().equals(shard.id()));
    if (others.isEmpty()) {
      from.candidates.remove(shard.table());
    }
    from.tables.remove(shard.table());
    from.rack.tables.remove(shard.table());
    from.load -= candidate.rate();
    to.add(shard.table(), candidate.rate());
    moves.add(
        Proposal.move(ProposalReason.BALANCE, sample.tableOf(shard).name(), shard, to.server));
  }

  List<Proposal> moves() {
    return moves;
  }
}
