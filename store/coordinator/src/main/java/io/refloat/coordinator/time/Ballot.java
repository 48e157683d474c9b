package io.refloat.coordinator.time;

import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.LocalClock;
import io.refloat.protocol.TimeWire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The wall clocks that were heard lately, as offsets from this process's monotonic clock. Each
 * {@linkplain TimeWire#machine machine} has one vote, however many nodes it runs.
 */
final class Ballot {
  /**
   * The votes at one moment.
   *
   * @param offsets one for each machine. One whose own nodes differ abstains
   * @param steady the same, of the clocks that have not jumped for as long as a step takes
   * @param earliest of any node
   */
  record Tally(Set<String> machines, List<Long> offsets, List<Long> steady, long earliest) {}

  private record Vote(long offset, boolean isSteady, long askedAt, long validUntil) {}

  private final ClockLimits limits;
  private final Map<String, Map<String, Vote>> votes = new HashMap<>();

  Ballot(ClockLimits limits) {
    this.limits = limits;
  }

  /**
   * Replaces the node's earlier vote.
   *
   * @param ownOffset of this machine's wall clock, which decides what a slow answer leaves open
   */
  void cast(ClockReading clock, long ownOffset, long validForMicros) {
    var vote =
        new Vote(
            clock.wallOffset().nearestTo(ownOffset),
            clock.clocks().steady() >= limits.settling(),
            clock.asked().least(),
            clock.asked().most() + validForMicros);
    votes.computeIfAbsent(clock.machine(), _ -> new HashMap<>()).put(clock.node(), vote);
  }

  Tally count(LocalClock.State now, long presentOffset) {
    for (Map<String, Vote> nodes : votes.values()) {
      nodes
          .values()
          .removeIf(it -> now.monotonic() > it.validUntil() || it.askedAt() < now.evenSince());
    }
    votes.values().removeIf(Map::isEmpty);
    long earliest =
        votes.values().stream()
            .flatMap(nodes -> nodes.values().stream())
            .mapToLong(Vote::offset)
            .min()
            .orElse(presentOffset);
    return new Tally(
        Set.copyOf(votes.keySet()),
        ofMachines(_ -> true, presentOffset),
        ofMachines(Vote::isSteady, presentOffset),
        earliest);
  }

  private List<Long> ofMachines(Predicate<Vote> counts, long presentOffset) {
    var ofMachines = new ArrayList<Long>();
    for (Map<String, Vote> nodes : votes.values()) {
      List<Long> offsets = nodes.values().stream().filter(counts).map(Vote::offset).toList();
      Consensus.among(offsets, presentOffset, limits.skew())
          .ifPresent(it -> ofMachines.add(it.offsetMicros()));
    }
    return ofMachines;
  }
}
