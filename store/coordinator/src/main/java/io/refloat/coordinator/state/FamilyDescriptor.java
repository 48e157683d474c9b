package io.refloat.coordinator.state;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.InheritedSteps;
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
public record FamilyDescriptor(
    int id, String name, int maxVersions, long maxAgeMicros, List<FormerLimitsDescriptor> former) {
  /** A family as an operator asks for it, before it has an id. */
  public static FamilyDescriptor wanted(String name, int maxVersions, long maxAgeMicros) {
    return new FamilyDescriptor(0, name, maxVersions, maxAgeMicros, List.of());
  }

  FamilyDescriptor withId(int other) {
    return new FamilyDescriptor(other, name, maxVersions, maxAgeMicros, former);
  }

  /** This family with the limits of {@code wanted}. Lowering a limit needs no record of the old. */
  FamilyDescriptor withLimitsOf(FamilyDescriptor wanted) {
    boolean ageRaised =
        maxAgeMicros != 0 && (wanted.maxAgeMicros == 0 || wanted.maxAgeMicros > maxAgeMicros);
    List<FormerLimitsDescriptor> all = new ArrayList<>(former);
    if (ageRaised || wanted.maxVersions > maxVersions) {
      int version = former.isEmpty() ? 0 : former.getLast().version() + 1;
      all.add(new FormerLimitsDescriptor(version, maxVersions, ageRaised ? maxAgeMicros : 0, 0));
    }
    return new FamilyDescriptor(
        id, name, wanted.maxVersions, wanted.maxAgeMicros, stillNeeded(all));
  }

  /** Its limit on age, and one that is still being raised. */
  public Stream<Long> agesInForce() {
    Stream<Long> ending =
        former.stream()
            .filter(FormerLimitsDescriptor::isEnding)
            .map(FormerLimitsDescriptor::maxAgeMicros);
    return Stream.concat(Stream.of(maxAgeMicros), ending).filter(age -> age != 0);
  }

  boolean hasEndingLimits() {
    return former.stream().anyMatch(FormerLimitsDescriptor::isEnding);
  }

  FamilyDescriptor withLimitsEndedAt(ClusterInstant moment, InheritedSteps inherited) {
    List<FormerLimitsDescriptor> ended =
        former.stream().map(limits -> limits.endedAt(moment, inherited)).toList();
    return new FamilyDescriptor(id, name, maxVersions, maxAgeMicros, stillNeeded(ended));
  }

  /** So a family that is altered back and forth for years does not grow. */
  private static List<FormerLimitsDescriptor> stillNeeded(List<FormerLimitsDescriptor> all) {
    return all.stream()
        .filter(limits -> limits.equals(all.getLast()) || !all.getLast().supersede(limits))
        .toList();
  }
}
