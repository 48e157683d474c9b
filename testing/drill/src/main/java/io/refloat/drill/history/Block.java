package io.refloat.drill.history;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Some calls of one partition of a history, packed. */
record Block(int partition, byte[] bytes) {
  static final int CALL_BYTES = 2 + 6 * Long.BYTES;

  private static final Call.Kind[] KINDS = Call.Kind.values();
  private static final Call.Outcome[] OUTCOMES = Call.Outcome.values();

  @SuppressWarnings("EnumOrdinal") // A history is read by the build that wrote it.
  static void pack(Call call, ByteBuffer into) {
    into.put((byte) call.kind().ordinal())
        .putLong(call.row())
        .putLong(call.value())
        .putLong(call.argument())
        .put((byte) call.outcome().ordinal())
        .putLong(call.due())
        .putLong(call.invoked())
        .putLong(call.returned());
  }

  /** Unpacks the calls, adding {@code early} to when each began and {@code late} to its end. */
  void unpack(long early, long late, Consumer<Call> action) {
    ByteBuffer from = ByteBuffer.wrap(bytes);
    while (from.hasRemaining()) {
      action.accept(
          new Call(
              KINDS[from.get()],
              from.getLong(),
              from.getLong(),
              from.getLong(),
              OUTCOMES[from.get()],
              from.getLong() + early,
              from.getLong() + early,
              from.getLong() + late));
    }
  }
}
