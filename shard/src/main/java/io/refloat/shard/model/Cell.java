package io.refloat.shard.model;

/** One version of a column. */
public record Cell(Column column, long timestampMicros, byte[] value) {}
