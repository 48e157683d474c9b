package io.refloat.coordinator.balancing;

import io.refloat.coordinator.balancing.PlannedLayout.Candidate;
import io.refloat.coordinator.balancing.PlannedLayout.Member;
import io.refloat.coordinator.state.TableId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Plans moves for three goals, each of which keeps to those before it: every server has about as
 * many shards, none stays overloaded, and no table is crowded on a server or in a rack. The count
 * comes first because it sets a server's memory and the blackout at its death, and because it has
 * no noise.
 */
final class MovePlanner {
  private static final double COUNT_TOLERANCE = 0.03;

  /**
   * Well under {@link LoadHistory#OVERLOAD}, so that noise does not carry a server back over that.
   */
  private static final double RELIEVED = 1.05;

  private static final double TABLE_TOLERANCE = 1.1;

  /** Of the servers or tables that cannot be helped, only so many are tried in a round. */
  private static final int MOST_FAILED_TRIES = 100;

  private final PlannedLayout layout;
  private final LoadHistory history;

  private MovePlanner(PlannedLayout layout, LoadHistory history) {
    this.layout = layout;
    this.history = history;
  }

  static List<Proposal> plan(ClusterSample sample, LoadHistory history) {
    if (sample.servers().size() < 2) {
      return List.of();
    }
    var planner = new MovePlanner(new PlannedLayout(sample, history), history);
    planner.evenOutCounts();
    planner.relieveOverloadedServers();
    planner.spreadTables();
    return planner.layout.moves();
  }

  private void evenOutCounts() {
    Comparator<Member> byFullness =
        Comparator.comparingInt(Member::shards).thenComparingDouble(member -> member.load);
    double slack = layout.meanShards * COUNT_TOLERANCE;
    while (true) {
      Member to = Collections.min(layout.members, byFullness);
      Member from =
          layout.members.stream().filter(it -> !it.candidates.isEmpty()).max(byFullness).orElse(to);
      if (from.shards() - to.shards() < 2
          || (from.shards() <= layout.meanShards + slack
              && to.shards() >= layout.meanShards - slack)) {
        return;
      }
      layout.move(bestToHandOver(from, to), from, to);
    }
  }

  /**
   * From the table that the taker lacks most, the shard that best evens out the loads which the two
   * will have in the end. Going by their present loads would fill a new server with the hottest.
   */
  private Candidate bestToHandOver(Member from, Member to) {
    TableId table =
        Collections.max(
            from.candidates.keySet(), Comparator.comparingDouble(it -> gainInSpread(it, from, to)));
    double ideal = layout.meanRate() + (finalLoadOf(from) - finalLoadOf(to)) / 2;
    return Collections.min(
        from.candidatesOf(table),
        Comparator.comparing(Candidate::resting)
            .thenComparingDouble(it -> Math.abs(it.rate() - ideal)));
  }

  private double finalLoadOf(Member member) {
    return member.load + (layout.meanShards - member.shards()) * layout.meanRate();
  }

  /**
   * Relative to the table's size, or a small table would get its turn only after all the large
   * ones.
   */
  private double gainInSpread(TableId table, Member from, Member to) {
    double onServers = from.tables.count(table) - 1.0 - to.tables.count(table);
    double inRacks =
        (from.rack.tables.count(table) - 1.0) / from.rack.servers
            - (double) to.rack.tables.count(table) / to.rack.servers;
    return (onServers + inRacks) / layout.shareOf(table);
  }

  private void relieveOverloadedServers() {
    for (Member from : layout.members) {
      if (history.staysOverloaded(from.server.incarnation())
          && from.load > layout.meanLoad * LoadHistory.OVERLOAD) {
        // Near the load of its hottest shard, moves would gain too little to be worth their cost.
        double hottest =
            from.candidates.values().stream()
                .flatMap(List::stream)
                .mapToDouble(Candidate::rate)
                .max()
                .orElse(0);
        double enough = Math.max(layout.meanLoad * RELIEVED, hottest * LoadHistory.OVERLOAD);
        boolean helped = true;
        while (helped && from.load > enough) {
          helped =
              shedLoad(
                  from, Collections.min(layout.members, Comparator.comparingDouble(it -> it.load)));
        }
      }
    }
  }

  /** Trades a busy shard for a quiet one, unless the counts allow a plain move. */
  private boolean shedLoad(Member from, Member to) {
    double gap = from.load - to.load;
    Optional<Candidate> back =
        from.shards() > to.shards()
            ? Optional.empty()
            : to.rested().min(Comparator.comparingDouble(Candidate::rate));
    if (back.isEmpty() && from.shards() <= to.shards()) {
      return false;
    }
    double returned = back.map(Candidate::rate).orElse(0.0);
    ToDoubleFunction<Candidate> gain =
        it -> Math.min(it.rate() - returned, gap - (it.rate() - returned));
    Optional<Candidate> away =
        from.rested()
            .max(Comparator.comparingDouble(gain))
            .filter(it -> gain.applyAsDouble(it) > layout.meanRate() / 2);
    if (away.isPresent()) {
      layout.move(away.get(), from, to);
      back.ifPresent(it -> layout.move(it, to, from));
    }
    return away.isPresent();
  }

  private void spreadTables() {
    int failed = 0;
    for (Member from : layout.members) {
      for (TableId table : List.copyOf(from.candidates.keySet())) {
        while (failed < MOST_FAILED_TRIES
            && !hasRoom(from, table, 0)
            && !from.candidatesOf(table).isEmpty()) {
          if (!tradeAway(from, table)) {
            failed++;
            break;
          }
        }
      }
    }
  }

  /** Trades one of the table's shards for another table's, with the first server that can. */
  private boolean tradeAway(Member from, TableId table) {
    Optional<Candidate> away =
        from.candidatesOf(table).stream()
            .filter(it -> !it.resting())
            .min(Comparator.comparingDouble(Candidate::rate));
    if (away.isEmpty()) {
      return false;
    }
    List<Member> takers =
        layout.members.stream()
            .filter(to -> canTake(to, table, from))
            .sorted(Comparator.comparingDouble(to -> -gainInSpread(table, from, to)))
            .limit(MOST_FAILED_TRIES)
            .toList();
    for (Member to : takers) {
      Optional<Candidate> back = bestInReturn(away.get(), from, to);
      if (back.isPresent()) {
        layout.move(away.get(), from, to);
        layout.move(back.get(), to, from);
        return true;
      }
    }
    return false;
  }

  private Optional<Candidate> bestInReturn(Candidate away, Member from, Member to) {
    double most = Math.max(layout.meanLoad * RELIEVED, Math.max(from.load, to.load));
    return to.rested()
        .filter(it -> !it.shard().table().equals(away.shard().table()))
        .filter(
            it ->
                Math.max(from.load + it.rate() - away.rate(), to.load + away.rate() - it.rate())
                    <= most)
        .filter(it -> canTake(from, it.shard().table(), to))
        .min(Comparator.comparingDouble(it -> Math.abs(it.rate() - away.rate())));
  }

  /** A move within a rack helps only a server that has too many, and does the rack no harm. */
  private boolean canTake(Member to, TableId table, Member from) {
    return to.rack.equals(from.rack)
        ? to.tables.count(table) < Math.min(mostOf(table, 1), from.tables.count(table) - 1)
        : hasRoom(to, table, 1);
  }

  private boolean hasRoom(Member member, TableId table, int more) {
    return member.tables.count(table) + more <= mostOf(table, 1)
        && member.rack.tables.count(table) + more <= mostOf(table, member.rack.servers);
  }

  private int mostOf(TableId table, int servers) {
    return (int) Math.ceil(layout.shareOf(table) * servers * TABLE_TOLERANCE);
  }
}
