package io.refloat.shard.model;

/** A column, by the name of its family. */
public record Column(String family, byte[] qualifier) {}
