package io.refloat.shard.model;

import org.jspecify.annotations.Nullable;

/** Met if the column's newest version has this value or, with null, if it has no version. */
public record Condition(Column column, byte @Nullable [] value) {}
