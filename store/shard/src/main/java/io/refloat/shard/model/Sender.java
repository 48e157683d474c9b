package io.refloat.shard.model;

/**
 * Where a change came from, as hashes. It is not stored, and decides only whose outcomes are
 * forgotten first.
 *
 * @param holder of the certificate
 */
public record Sender(int connection, int machine, int holder) {
  /** Of what was read from a log or a file, and of a change that several clients may send. */
  public static final Sender UNKNOWN = new Sender(0, 0, 0);
}
