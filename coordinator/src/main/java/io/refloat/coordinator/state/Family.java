package io.refloat.coordinator.state;

import io.refloat.environment.ClusterInstant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A column family.
 *
 * @param id never used again within its table, so that a dropped family's cells stay gone
 * @param maxAgeMicros 0 keeps cells for ever
 * @param former the limits that were raised and still matter, oldest first
 */
public record Family(
    int id, String name, int maxVersions, long maxAgeMicros, List<FormerLimits> former) {
  /** A family as an operator asks for it, before it has an id. */
  public static Family wanted(String name, int maxVersions, long maxAgeMicros) {
    return new Family(0, name, maxVersions, maxAgeMicros, List.of());
  }

  Family withId(int other) {
    return new Family(other, name, maxVersions, maxAgeMicros, former);
  }

  /** This family with the limits of {@code wanted}. Lowering a limit needs no record of the old. */
  Family withLimitsOf(Family wanted) {
    boolean ageRaised =
        maxAgeMicros != 0 && (wanted.maxAgeMicros == 0 || wanted.maxAgeMicros > maxAgeMicros);
    List<FormerLimits> all = new ArrayList<>(former);
    if (ageRaised || wanted.maxVersions > maxVersions) {
      int version = former.isEmpty() ? 0 : former.getLast().version() + 1;
      all.add(new FormerLimits(version, maxVersions, ageRaised ? maxAgeMicros : 0, 0));
    }
    return new Family(id, name, wanted.maxVersions, wanted.maxAgeMicros, stillNeeded(all));
  }

  /** Its limit on age, and one that is still being raised. */
  public Stream<Long> agesInForce() {
    Stream<Long> ending =
        former.stream().filter(FormerLimits::isEnding).map(FormerLimits::maxAgeMicros);
    return Stream.concat(Stream.of(maxAgeMicros), ending).filter(age -> age != 0);
  }

  boolean hasEndingLimits() {
    return former.stream().anyMatch(FormerLimits::isEnding);
  }

  Family withLimitsEndedAt(ClusterInstant moment) {
    List<FormerLimits> ended = former.stream().map(limits -> limits.endedAt(moment)).toList();
    return new Family(id, name, maxVersions, maxAgeMicros, stillNeeded(ended));
  }

  /** So a family that is altered back and forth for years does not grow. */
  private static List<FormerLimits> stillNeeded(List<FormerLimits> all) {
    return all.stream()
        .filter(limits -> limits.equals(all.getLast()) || !all.getLast().supersede(limits))
        .toList();
  }
}
