package io.refloat.shard.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to one row: if the condition is met, the mutations are applied in order.
 *
 * @param stamping how its timestamps are counted and picked
 * @param pinned the families with which its sender's work began
 * @param senderMicros the wall clock of whoever chose its timestamps, as it was sent; 0 if unknown
 */
public record Change(
    ChangeId id,
    byte[] row,
    @Nullable Condition condition,
    List<Mutation> mutations,
    Stamping stamping,
    FamilySet pinned,
    long senderMicros) {
  public Change(ChangeId id, byte[] row, @Nullable Condition condition, List<Mutation> mutations) {
    this(id, row, condition, mutations, Stamping.USUAL, FamilySet.NONE, 0);
  }

  /** For one that is named by an idempotency token: the same, as that table knows it. */
  public Change withTokenOf(Schema schema) {
    return new Change(
        id.within(schema.tokenScope()), row, condition, mutations, stamping, pinned, senderMicros);
  }

  /** Whether it does the same whatever its row holds. */
  public boolean isBlind() {
    for (int i = 0; i < mutations.size(); i++) {
      Mutation it = mutations.get(i);
      if (!(it instanceof Mutation.Put
          || it instanceof Mutation.PutRounded
          || it instanceof Mutation.DeleteColumn
          || it instanceof Mutation.DeleteFamily
          || it instanceof Mutation.DeleteRow
          || (it instanceof Mutation.DeleteTimes delete && !delete.sparesOlder()))) {
        return false;
      }
    }
    return condition == null;
  }

  /** Whether any of its mutations leaves a timestamp to the shard. */
  public boolean needsPickedTimestamp() {
    return mutations.stream()
        .anyMatch(
            it ->
                it instanceof Mutation.Increment
                    || it instanceof Mutation.PutNewest
                    || it instanceof Mutation.Append
                    || it instanceof Mutation.ReadPickedTime
                    || (it instanceof Mutation.DeleteTimes delete && delete.times() == null)
                    || (it instanceof Mutation.Put put && put.timestampMicros().isEmpty()));
  }

  /** False if the outcome is larger than any that it can have. */
  public boolean mayHaveHad(Outcome.Applied outcome) {
    return outcome.counters().size() + outcome.values().size() <= mutations.size()
        && (outcome.values().isEmpty() || readsValues());
  }

  public boolean readsValues() {
    for (int i = 0; i < mutations.size(); i++) {
      if (mutations.get(i) instanceof Mutation.ReadValue) {
        return true;
      }
    }
    return false;
  }

  /** Refuses to let a new family stand in for a dropped one of the same name. */
  public void requirePinnedFamilies(Schema schema) {
    if (!schema.hasDroppedAnyOf(pinned)) {
      return;
    }
    namedFamilies()
        .filter(name -> schema.has(name) && !schema.hasKept(name, pinned))
        .findFirst()
        .ifPresent(
            name -> {
              throw new InvalidRequestException(
                  "family '"
                      + name
                      + "' is not one with which this work began: it was added since");
            });
  }

  /** The same, by the names of those that its work has seen dropped. */
  public void requireNoneOf(Set<String> dropped) {
    Optional<String> used = namedFamilies().filter(dropped::contains).findFirst();
    if (used.isPresent()) {
      throw new InvalidRequestException(
          "family '" + used.get() + "' has been dropped since this work began");
    }
  }

  private Stream<String> namedFamilies() {
    return Stream.concat(familiesOfCondition(), mutations.stream().flatMap(Change::familyOf));
  }

  private Stream<String> familiesOfCondition() {
    return switch (condition) {
      case null -> Stream.empty();
      case Condition.OnValue it -> Stream.of(it.column().family());
      case Condition.OnCells it -> it.selection().namedFamilies();
    };
  }

  private static Stream<String> familyOf(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Put it -> Stream.of(it.column().family());
      case Mutation.PutInPlace it -> Stream.of(it.column().family());
      case Mutation.PutPicked it -> Stream.of(it.column().family());
      case Mutation.PutRounded it -> Stream.of(it.column().family());
      case Mutation.Increment it -> Stream.of(it.column().family());
      case Mutation.PutNewest it -> Stream.of(it.column().family());
      case Mutation.ReadTimestamp it -> Stream.of(it.column().family());
      case Mutation.DeleteColumn it -> Stream.of(it.column().family());
      case Mutation.DeleteFamily it -> Stream.of(it.family());
      case Mutation.DeleteRow _, Mutation.ReadPickedTime _ -> Stream.empty();
      case Mutation.Append it -> Stream.of(it.column().family());
      case Mutation.ReadValue it -> Stream.of(it.column().family());
      case Mutation.DeleteNewest it -> Stream.of(it.column().family());
      case Mutation.DeleteTimes it -> Stream.ofNullable(it.family());
    };
  }
}
