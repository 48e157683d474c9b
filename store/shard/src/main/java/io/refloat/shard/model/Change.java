package io.refloat.shard.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to one row: if the condition is met, the mutations are applied in order.
 *
 * @param keepsFutureTimestamps what must become a column's newest version replaces one that lies in
 *     the future, and is not added above it
 */
public record Change(
    ChangeId id,
    byte[] row,
    @Nullable Condition condition,
    List<Mutation> mutations,
    boolean keepsFutureTimestamps) {
  public Change(ChangeId id, byte[] row, @Nullable Condition condition, List<Mutation> mutations) {
    this(id, row, condition, mutations, false);
  }
}
