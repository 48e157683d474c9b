package io.refloat.coordinator.state;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.InheritedSteps;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A column family.
 *
 * @param id never used again within its table, so that a dropped family's cells stay gone
 * @param maxAgeMicros 0 keeps cells for ever
 * @param former the limits that were raised and still matter, oldest first
 * @param returned rows that have other former limits. The last that has a row counts
 */
public record FamilyDescriptor(
    int id,
    String name,
    int maxVersions,
    long maxAgeMicros,
    List<FormerLimitsDescriptor> former,
    List<ReturnedRowsDescriptor> returned) {
  /** As in Bigtable, a name may begin with any of its characters. */
  public static final Pattern NAME = Pattern.compile("[\\w.-]++");

  public FamilyDescriptor(
      int id,
      String name,
      int maxVersions,
      long maxAgeMicros,
      List<FormerLimitsDescriptor> former) {
    this(id, name, maxVersions, maxAgeMicros, former, List.of());
  }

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
    var next =
        new FamilyDescriptor(id, name, wanted.maxVersions, wanted.maxAgeMicros, former, returned);
    if (!ageRaised && wanted.maxVersions <= maxVersions) {
      return next;
    }
    int version = former.isEmpty() ? 0 : former.getLast().version() + 1;
    var raised = new FormerLimitsDescriptor(version, maxVersions, ageRaised ? maxAgeMicros : 0, 0);
    return next.withEachHistory(all -> Stream.concat(all, Stream.of(raised)));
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
    return withEachHistory(all -> all.map(limits -> limits.endedAt(moment, inherited)));
  }

  private FamilyDescriptor withEachHistory(UnaryOperator<Stream<FormerLimitsDescriptor>> change) {
    UnaryOperator<List<FormerLimitsDescriptor>> changed =
        all -> stillNeeded(change.apply(all.stream()).toList());
    return new FamilyDescriptor(
        id,
        name,
        maxVersions,
        maxAgeMicros,
        changed.apply(former),
        returned.stream().map(it -> it.withFormer(changed.apply(it.former()))).toList());
  }

  /** Whether the same cells are hidden by former limits as in an earlier state of the family. */
  public boolean hasHistoryOf(FamilyDescriptor earlier) {
    return former.equals(earlier.former) && returned.equals(earlier.returned);
  }

  FamilyDescriptor forRows(RowKeyRange range) {
    return withReturned(
        returned.stream().filter(it -> it.rows().clippedTo(range).isPresent()).toList());
  }

  FamilyDescriptor withReturned(List<ReturnedRowsDescriptor> rows) {
    return new FamilyDescriptor(id, name, maxVersions, maxAgeMicros, former, List.copyOf(rows));
  }

  /** So a family that is altered back and forth for years does not grow. */
  private static List<FormerLimitsDescriptor> stillNeeded(List<FormerLimitsDescriptor> all) {
    return all.stream()
        .filter(limits -> limits.equals(all.getLast()) || !all.getLast().supersede(limits))
        .toList();
  }
}
