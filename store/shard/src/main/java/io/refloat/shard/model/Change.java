package io.refloat.shard.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An atomic change to one row: if the condition is met, the mutations are applied in order. */
public record Change(
    ChangeId id, byte[] row, @Nullable Condition condition, List<Mutation> mutations) {}
