package io.refloat.shard.model;

import org.jspecify.annotations.Nullable;

/**
 * Where a change came from, as hashes. It is not stored, and decides only whose outcomes are
 * forgotten first.
 *
 * @param holder of the certificate
 */
public record Sender(int connection, int machine, int holder) {
  /** Of what was read from a log or a file, and of a change that several clients may send. */
  public static final Sender UNKNOWN = new Sender(0, 0, 0);

  /** Spelled out, since each request asks, and the quick compiler makes a record's own slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Sender it
        && connection == it.connection
        && machine == it.machine
        && holder == it.holder;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * connection + machine) + holder;
  }
}
