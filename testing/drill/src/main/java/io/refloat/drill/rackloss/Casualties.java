package io.refloat.drill.rackloss;

import static java.util.Comparator.comparingLong;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.drill.rackloss.Recoveries.Times;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a fault from outside really took, out of all that the members saw.
 *
 * @param falls one for each server that had shards, with one answer of each shard
 * @param lostEarlier the servers whose shards were all back before the fault
 * @param unprobed how many more shards the coordinator counted than were probed
 */
record Casualties(List<Fall> falls, List<String> lostEarlier, int unprobed) {
  /** The coordinator's counts show unprobed shards only if {@code isOnlyTable}. */
  static Casualties of(List<Fall> seen, List<Times> recoveries, boolean isOnlyTable) {
    Map<String, List<Fall>> byServer =
        seen.stream()
            .collect(
                Collectors.groupingBy(it -> it.victim().name(), TreeMap::new, Collectors.toList()));
    var servers = new ArrayList<Fall>();
    int unprobed = 0;
    for (List<Fall> views : byServer.values()) {
      Fall latest = Collections.max(views, comparingLong(Fall::faultNanos));
      Optional<Times> recovery =
          recoveries.stream()
              .filter(it -> it.incarnation() == latest.victim().incarnation())
              .findFirst();
      List<Orphan> orphans = orphansOf(views, recovery);
      if (isOnlyTable
          && recovery.filter(it -> it.detectedNanos() > latest.faultNanos()).isPresent()) {
        unprobed += Math.max(recovery.get().shards() - orphans.size(), 0);
      }
      if (!orphans.isEmpty()) {
        long faultNanos = views.stream().mapToLong(Fall::faultNanos).min().orElseThrow();
        long probedNanos = views.stream().mapToLong(Fall::probedNanos).max().orElseThrow();
        servers.add(new Fall(latest.victim(), faultNanos, probedNanos, orphans));
      }
    }
    return ofTheLastOutage(servers, unprobed);
  }

  /**
   * A shard that answered before its server was declared dead is left out only as far as the
   * coordinator counted fewer: it was then moved away in the last moments.
   */
  private static List<Orphan> orphansOf(List<Fall> views, Optional<Times> recovery) {
    long detected = recovery.map(Times::detectedNanos).orElse(Long.MIN_VALUE);
    List<Orphan> answers =
        views.stream()
            .flatMap(it -> it.orphans().stream())
            .collect(Collectors.groupingBy(Orphan::rows))
            .values()
            .stream()
            .map(tries -> firstAfter(detected, tries))
            .sorted(comparingLong(Orphan::backNanos))
            .toList();
    long early = answers.stream().filter(it -> it.backNanos() < detected).count();
    int excess = answers.size() - recovery.map(Times::shards).orElse(answers.size());
    return answers.subList(Math.clamp(excess, 0, (int) early), answers.size());
  }

  private static Orphan firstAfter(long detectedNanos, List<Orphan> tries) {
    return tries.stream()
        .filter(it -> it.firstAnswerNanos() >= detectedNanos)
        .min(comparingLong(Orphan::backNanos))
        .orElseGet(() -> Collections.max(tries, comparingLong(Orphan::backNanos)));
  }

  /** It begins with the first server whose outage runs, perhaps through others, into the last's. */
  private static Casualties ofTheLastOutage(List<Fall> servers, int unprobed) {
    long begin =
        servers.stream()
            .mapToLong(Fall::faultNanos)
            .max()
            .orElseThrow(() -> new IllegalStateException("the lost servers had no shard left"));
    var falls = new ArrayList<Fall>();
    var earlier = new ArrayList<String>();
    // A doomed server may have inherited from another.
    Set<RowRange> counted = new HashSet<>();
    for (Fall fall :
        servers.stream().sorted(comparingLong(Fall::lastBackNanos).reversed()).toList()) {
      if (fall.lastBackNanos() < begin) {
        earlier.add(fall.victim().name());
      } else {
        begin = Math.min(begin, fall.faultNanos());
        falls.add(fall);
      }
    }
    var last = new HashSet<Orphan>();
    falls.stream()
        .flatMap(fall -> fall.orphans().stream())
        .sorted(comparingLong(Orphan::backNanos).reversed())
        .filter(orphan -> counted.add(orphan.rows()))
        .forEach(last::add);
    return new Casualties(
        falls.stream().map(it -> it.with(last::remove)).toList(), earlier, unprobed);
  }
}
