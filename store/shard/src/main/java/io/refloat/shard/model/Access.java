package io.refloat.shard.model;

/** What a table's settings let clients do. */
public enum Access {
  READ_WRITE,
  READ_ONLY,
  DISABLED
}
