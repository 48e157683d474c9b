package io.refloat.coordinator.time;

import io.refloat.protocol.TimeWire;
import io.refloat.storage.ClockReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The wall clocks that were heard lately, as offsets from this process's monotonic clock. Each
 * {@linkplain TimeWire#machine machine} has one vote, however many nodes it runs.
 */
final class Ballot {
  private record Vote(long offsetMicros, long readMicros, long untilNanos) {}

  private final Map<String, Map<String, Vote>> votes = new HashMap<>();

  /** Replaces the node's earlier vote. */
  void cast(ClockReading clock, Duration validFor) {
    long read = Math.floorDiv(clock.nanos(), 1_000);
    votes
        .computeIfAbsent(TimeWire.machine(clock.host(), clock.rack()), _ -> new HashMap<>())
        .put(
            clock.node(),
            new Vote(clock.wallMicros() - read, read, clock.nanos() + validFor.toNanos()));
  }

  void forgetStale(long nowNanos) {
    votes.values().forEach(nodes -> nodes.values().removeIf(it -> nowNanos - it.untilNanos() > 0));
    votes.values().removeIf(Map::isEmpty);
  }

  int machines() {
    return votes.size();
  }

  long unheardAmong(Set<String> machines) {
    return machines.stream().filter(it -> !votes.containsKey(it)).count();
  }

  /** What most of the machines that were heard agree on. One whose own nodes differ abstains. */
  Optional<Consensus> consensus(long presentMicros, long toleranceMicros) {
    var ofMachines = new ArrayList<Long>();
    for (Map<String, Vote> nodes : votes.values()) {
      List<Long> offsets = nodes.values().stream().map(Vote::offsetMicros).toList();
      Consensus.among(offsets, presentMicros, toleranceMicros)
          .ifPresent(it -> ofMachines.add(it.offsetMicros()));
    }
    return Consensus.among(ofMachines, presentMicros, toleranceMicros);
  }

  /** Whether a machine other than this one has shown about that offset since a moment. */
  boolean isSeconded(String machine, long offsetMicros, long withinMicros, long sinceMicros) {
    return votes.entrySet().stream()
        .filter(it -> !it.getKey().equals(machine))
        .flatMap(it -> it.getValue().values().stream())
        .filter(it -> it.readMicros() >= sinceMicros)
        .anyMatch(it -> Math.abs(it.offsetMicros() - offsetMicros) <= withinMicros);
  }

  /** There must be a vote. */
  long earliestOffsetMicros() {
    return votes.values().stream()
        .flatMap(nodes -> nodes.values().stream())
        .mapToLong(Vote::offsetMicros)
        .min()
        .orElseThrow();
  }
}
