package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.TableTotals;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the families of all tables together. Every coordinator holds them, and the list of tables
 * carries them in one reply.
 */
final class FamilyLimit {
  /** About a quarter of a million families with short names. */
  private static final long MOST_BYTES = 16 << 20;

  /** A read may look at each of them for every cell. */
  private static final int MOST_FORMER_LIMITS = 1_000;

  private FamilyLimit() {}

  /** For a table whose families are to change. What does not grow is always allowed. */
  static Optional<Refusal> refusal(
      ClusterState state, List<FamilyDescriptor> before, List<FamilyDescriptor> after) {
    return tooOftenRaised(after).or(() -> noRoom(state, before, after));
  }

  private static Optional<Refusal> tooOftenRaised(List<FamilyDescriptor> families) {
    return Refusal.when(
        families.stream().anyMatch(family -> family.former().size() > MOST_FORMER_LIMITS),
        Refusal.Kind.INVALID,
        "a family remembers at most %d raises of its limits; copy its cells to a new family"
            .formatted(MOST_FORMER_LIMITS));
  }

  private static Optional<Refusal> noRoom(
      ClusterState state, List<FamilyDescriptor> before, List<FamilyDescriptor> after) {
    long growth = TableTotals.bytesOf(after) - TableTotals.bytesOf(before);
    return Refusal.when(
        growth > 0 && growth + state.totals().familyBytes() > MOST_BYTES,
        Refusal.Kind.INVALID,
        "the cluster has no room for more families; drop some, or use shorter names");
  }
}
