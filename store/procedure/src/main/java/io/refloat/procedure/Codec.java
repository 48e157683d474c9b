package io.refloat.procedure;

import java.nio.ByteBuffer;

/** Turns values into bytes for the log, and back. Safe to use from any thread. */
public interface Codec<T> {
  byte[] encode(T value);

  /** Reads the remaining bytes of an array-backed buffer, and keeps no reference to it. */
  T decode(ByteBuffer bytes);
}
