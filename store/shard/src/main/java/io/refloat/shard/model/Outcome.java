package io.refloat.shard.model;

import java.util.List;

/** What became of a change. */
public sealed interface Outcome {
  /** An outcome that is logged and remembered, so that every retry gets the same one. */
  sealed interface Decided extends Outcome {}

  /** The change took effect. There is a counter, with its new value, for each increment. */
  record Applied(List<Long> counters) implements Decided {}

  record ConditionNotMet() implements Decided {}

  /** Nothing changed, because an increment found a value that is not 8 bytes long. */
  record NotACounter() implements Decided {}

  /** This attempt changed nothing, and the message says what is wrong with it. */
  record Invalid(String message) implements Outcome {}

  /** This attempt changed nothing, because the table allows no writes. */
  record Barred(Access access) implements Outcome {}

  /** Too old to tell whether it was applied. Later changes must be stamped above the horizon. */
  record Forgotten(long horizon) implements Outcome {}

  /** This attempt changed nothing, because the shard no longer takes writes. */
  record NotServing() implements Outcome {}

  /** The shard was abandoned with the change in flight. Its next owner will know. */
  record Uncertain() implements Outcome {}
}
