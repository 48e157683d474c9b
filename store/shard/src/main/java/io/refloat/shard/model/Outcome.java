package io.refloat.shard.model;

import java.nio.ByteBuffer;
import java.util.List;

/** What became of a change. */
public sealed interface Outcome {
  /** An outcome that is logged and remembered, so that every retry gets the same one. */
  sealed interface Decided extends Outcome {}

  /**
   * The change took effect.
   *
   * @param counters the new value of each increment, and each timestamp that it read
   * @param values each one that it read
   */
  record Applied(List<Long> counters, List<ByteBuffer> values) implements Decided {
    public Applied(List<Long> counters) {
      this(counters, List.of());
    }

    public long valueBytes() {
      return values.isEmpty() ? 0 : values.stream().mapToLong(ByteBuffer::remaining).sum();
    }
  }

  record ConditionNotMet() implements Decided {}

  /** Nothing changed, because an increment found a value that is not 8 bytes long. */
  record NotACounter() implements Decided {}

  /** Nothing changed, because the values that it would make by appends, or read, are too large. */
  record TooLarge() implements Decided {}

  /** This attempt changed nothing, and the message says what is wrong with it. */
  record Invalid(String message, boolean lacksFamily) implements Outcome {
    public Invalid(String message) {
      this(message, false);
    }
  }

  /** This attempt changed nothing, because the table allows no writes. */
  record Barred(Access access) implements Outcome {}

  /** Too old to tell whether it was applied. Later changes must be stamped above the horizon. */
  record Forgotten(long horizon) implements Outcome {}

  /** This attempt changed nothing, because the shard no longer takes writes. */
  record NotServing() implements Outcome {}

  /** The shard was abandoned with the change in flight. Its next owner will know. */
  record Uncertain() implements Outcome {}
}
