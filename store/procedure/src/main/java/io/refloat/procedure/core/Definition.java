package io.refloat.procedure.core;

import io.refloat.procedure.Codec;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Procedure;
import java.nio.ByteBuffer;

/**
 * A procedure's value, with all that its code says about it. Asking for these at once, before
 * anything is recorded, lets a bug in that code refuse the procedure rather than strand it.
 */
record Definition<S, C, E>(
    byte[] value,
    Procedure<S, C, E> procedure,
    Plan<S, C, E> plan,
    boolean urgent,
    String kind,
    String description) {
  private static final int MAX_TEXT_LENGTH = 500;

  /** Goes by way of the bytes, so that what runs now is what would run after a restart. */
  static <S, C, E> Definition<S, C, E> of(
      Procedure<S, C, E> procedure, Codec<Procedure<S, C, E>> codec) {
    return decode(codec.encode(procedure), codec);
  }

  static <S, C, E> Definition<S, C, E> decode(byte[] value, Codec<Procedure<S, C, E>> codec) {
    Procedure<S, C, E> procedure = codec.decode(ByteBuffer.wrap(value));
    return new Definition<>(
        value,
        procedure,
        procedure.plan(),
        procedure.urgent(),
        procedure.kind(),
        brief(procedure.description()));
  }

  /** Bounds a text that is kept with an outcome. */
  static String brief(String text) {
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
  }
}
