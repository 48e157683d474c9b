package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.TableDescriptor;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;

/** What an alteration asks of one family. It is merged with the schema under the table's lock. */
public record FamilyAlteration(
    String name, Optional<Integer> maxVersions, Optional<Long> maxAgeMicros, Expectation expected) {

  /** Whether the family must be there beforehand. */
  public enum Expectation {
    EITHER,
    PRESENT,
    ABSENT
  }

  /** Adds the family, or sets both of its limits. */
  public static FamilyAlteration to(FamilyDescriptor family) {
    return new FamilyAlteration(
        family.name(),
        Optional.of(family.maxVersions()),
        Optional.of(family.maxAgeMicros()),
        Expectation.EITHER);
  }

  /** Such as "set m,versions=3,age=2h30m". */
  String description() {
    return (expected == Expectation.ABSENT ? "add " : "set ")
        + name
        + maxVersions.map(it -> ",versions=" + it).orElse("")
        + maxAgeMicros.map(it -> ",age=" + age(it)).orElse("");
  }

  private static String age(long micros) {
    String iso = Duration.of(micros, ChronoUnit.MICROS).toString();
    return micros == 0 ? "unlimited" : iso.substring("PT".length()).toLowerCase(Locale.ROOT);
  }

  FamilyDescriptor mergedWith(TableDescriptor schema) {
    FamilyDescriptor old =
        schema.families().stream()
            .filter(family -> family.name().equals(name))
            .findAny()
            .orElse(FamilyDescriptor.wanted(name, 1, 0));
    return FamilyDescriptor.wanted(
        name, maxVersions.orElse(old.maxVersions()), maxAgeMicros.orElse(old.maxAgeMicros()));
  }

  Optional<Refusal> refusal(TableDescriptor schema) {
    return switch (expected) {
      case EITHER -> Optional.empty();
      case PRESENT -> Refusal.unlessFamilyExists(schema, name);
      case ABSENT ->
          Refusal.when(
              schema.hasFamily(name),
              Refusal.Kind.ALREADY_EXISTS,
              "table '" + schema.name() + "' has a family '" + name + "' already");
    };
  }
}
