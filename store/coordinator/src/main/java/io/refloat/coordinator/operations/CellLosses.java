package io.refloat.coordinator.operations;

import static java.util.stream.Collectors.joining;

import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.protocol.DurationWords;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Says which cells an alteration would delete, to somebody who has not confirmed that. */
final class CellLosses {
  /** A refusal travels in a header, which has a few KB. */
  private static final int MOST_TOLD = 10;

  private CellLosses() {}

  static Optional<Refusal> refusal(TableDescriptor table, List<FamilyDescriptor> after) {
    List<String> losses = table.families().stream().flatMap(it -> lossesOf(it, after)).toList();
    int untold = losses.size() - MOST_TOLD;
    return Refusal.when(
        !losses.isEmpty(),
        Refusal.Kind.INVALID,
        "table '%s' would lose %s%s; confirm with --yes, and a new --token if you gave one"
            .formatted(
                table.name(),
                losses.stream().limit(MOST_TOLD).collect(joining(", and ")),
                untold > 0 ? ", and more by " + untold + " other change(s)" : ""));
  }

  private static Stream<String> lossesOf(FamilyDescriptor old, List<FamilyDescriptor> after) {
    return after.stream()
        .filter(family -> family.id() == old.id())
        .findAny()
        .map(next -> Stream.concat(byAge(old, next), byVersions(old, next)))
        .orElseGet(() -> Stream.of("family '" + old.name() + "' with all its cells"));
  }

  private static Stream<String> byAge(FamilyDescriptor old, FamilyDescriptor next) {
    long from = old.maxAgeMicros();
    long to = next.maxAgeMicros();
    if (to == 0 || (from != 0 && to >= from)) {
      return Stream.empty();
    }
    return Stream.of(
        "every cell of family '%s' that is older than %s (they are now kept for %s)"
            .formatted(old.name(), inWords(to), from == 0 ? "ever" : inWords(from)));
  }

  private static Stream<String> byVersions(FamilyDescriptor old, FamilyDescriptor next) {
    if (next.maxVersions() >= old.maxVersions()) {
      return Stream.empty();
    }
    return Stream.of(
        "all but the newest %d version(s) of each cell of family '%s' (%d are now kept)"
            .formatted(next.maxVersions(), old.name(), old.maxVersions()));
  }

  private static String inWords(long micros) {
    return DurationWords.of(Duration.of(micros, ChronoUnit.MICROS));
  }
}
