package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.TableSettings;
import io.refloat.coordinator.state.TableTotals;
import io.refloat.protocol.Limits;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the families and attributes of all tables together. Every coordinator holds them, and the
 * list of tables carries them in one reply.
 */
final class FamilyLimit {
  /** About a quarter of a million families with short names. */
  static final long MOST_BYTES = 16 << 20;

  /** A read may look at each of them for every cell. */
  private static final int MOST_FORMER_LIMITS = 1_000;

  private FamilyLimit() {}

  /** For a table whose families are to change. What does not grow is always allowed. */
  static Optional<Refusal> refusal(
      ClusterState state, List<FamilyDescriptor> before, List<FamilyDescriptor> after) {
    long growth = TableTotals.bytesOf(after) - TableTotals.bytesOf(before);
    return tooOftenRaised(after)
        .or(() -> noRoom(state, growth, "families; drop some, or use shorter names"));
  }

  /** The same for its attributes. */
  static Optional<Refusal> refusal(ClusterState state, TableSettings before, TableSettings after) {
    return Refusal.when(
            after.bytes() > Limits.MAX_ATTRIBUTE_BYTES,
            Refusal.Kind.INVALID,
            "a table's attributes have at most %d bytes, counting 32 more for each, and these have %d"
                .formatted(Limits.MAX_ATTRIBUTE_BYTES, after.bytes()))
        .or(() -> noRoom(state, after.bytes() - before.bytes(), "attributes; remove some"));
  }

  private static Optional<Refusal> tooOftenRaised(List<FamilyDescriptor> families) {
    return Refusal.when(
        families.stream().anyMatch(family -> family.former().size() > MOST_FORMER_LIMITS),
        Refusal.Kind.INVALID,
        "a family remembers at most %d raises of its limits; copy its cells to a new family"
            .formatted(MOST_FORMER_LIMITS));
  }

  private static Optional<Refusal> noRoom(ClusterState state, long growth, String ofWhat) {
    return Refusal.when(
        growth > 0 && growth + state.totals().familyBytes() > MOST_BYTES,
        Refusal.Kind.INVALID,
        "the cluster has no room for more " + ofWhat);
  }
}
