package io.refloat.client;

import java.util.Collections;
import java.util.SortedMap;

/** Some changes of a batch failed. All the others were acknowledged. */
public final class BatchException extends RefloatException {
  private final transient SortedMap<Integer, RefloatException> failures;

  BatchException(SortedMap<Integer, RefloatException> failures, int size, RefloatException first) {
    super(
        first,
        failures.size() < size
                || failures.values().stream().anyMatch(f -> f.effect() != Effect.NONE)
            ? Effect.UNKNOWN
            : Effect.NONE,
        "%d of %d changes failed, the first because: %s"
            .formatted(failures.size(), size, first.getMessage()));
    this.failures = Collections.unmodifiableSortedMap(failures);
  }

  /** Each failure, by the position of its change in the batch. */
  public SortedMap<Integer, RefloatException> failures() {
    return failures;
  }
}
