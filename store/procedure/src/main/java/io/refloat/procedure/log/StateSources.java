package io.refloat.procedure.log;

import io.refloat.storage.CopyMap;
import io.refloat.storage.CopyMap.HeldRange;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All from which a restart could rebuild the state, and the nodes that hold it. It needs one start,
 * and each later entry from either log of its generation.
 */
record StateSources(List<Start> starts, NavigableMap<Long, Logs> generations) {
  /** A snapshot and its parts; or, with no parts, the empty ledger before the first log. */
  record Start(ProcedureLogPosition position, List<HeldRange> parts) {}

  /** One generation's. */
  record Logs(List<HeldRange> log, List<HeldRange> twin) {
    boolean loseAnEntry(long from, Set<String> gone) {
      return lost(log, gone)
          .anyMatch(one -> lost(twin, gone).anyMatch(other -> overlap(one, other, from)));
    }

    private static boolean overlap(HeldRange one, HeldRange other, long from) {
      return Math.max(from, Math.max(one.first(), other.first()))
          < Math.min(one.end(), other.end());
    }
  }

  /**
   * The holders of some part with whom the state would be lost. There are none if it is out of
   * reach already, which is a loss and no risk.
   */
  Optional<List<String>> fatalNodes() {
    if (!survives(Set.of())) {
      return Optional.empty();
    }
    return Stream.concat(
            starts.stream().flatMap(start -> start.parts().stream()),
            generations.values().stream()
                .flatMap(logs -> Stream.concat(logs.log().stream(), logs.twin().stream())))
        .map(HeldRange::nodes)
        .distinct()
        .filter(nodes -> nodes.size() <= CopyMap.COPIES && !survives(nodes))
        .map(nodes -> nodes.stream().sorted().toList())
        .min(Comparator.comparing(List::toString));
  }

  /** Whether the entries to come will lie together too, so that no snapshot can help. */
  boolean areLogsGrowingTogether() {
    Logs latest = generations.lastEntry().getValue();
    return Stream.concat(latest.log().stream(), latest.twin().stream())
        .filter(HeldRange::isOpen)
        .anyMatch(range -> latest.loseAnEntry(HeldRange.OPEN - 1, range.nodes()));
  }

  private boolean survives(Set<String> gone) {
    return starts.stream().anyMatch(start -> survivesFrom(start, gone));
  }

  private boolean survivesFrom(Start start, Set<String> gone) {
    ProcedureLogPosition from = start.position();
    return lost(start.parts(), gone).findAny().isEmpty()
        && generations.tailMap(from.generation(), true).entrySet().stream()
            .noneMatch(
                it ->
                    it.getValue()
                        .loseAnEntry(it.getKey() == from.generation() ? from.entry() : 0, gone));
  }

  private static Stream<HeldRange> lost(List<HeldRange> ranges, Set<String> gone) {
    return ranges.stream().filter(range -> gone.containsAll(range.nodes()));
  }
}
