package io.refloat.drill.load;

import io.refloat.client.RefloatException;

/** The failures of valid requests that a drill's faults and load explain. Thread-safe. */
public final class Setbacks {
  private volatile boolean disksMayBeFull;

  /** At any other time, a request that is refused for lack of room breaks a promise. */
  public void expectFullDisks(boolean mayBeFull) {
    disksMayBeFull = mayBeFull;
  }

  public boolean disksMayBeFull() {
    return disksMayBeFull;
  }

  /** Whether the failure is explained, so that trying again makes sense. */
  public boolean isPassing(RefloatException failure) {
    return switch (failure.code()) {
      case TIMED_OUT, OVERLOADED, FORGOTTEN, ABORTED -> true;
      case STORAGE_FULL -> disksMayBeFull;
      case PERMISSION_DENIED,
          INVALID,
          NOT_FOUND,
          ALREADY_EXISTS,
          ROW_TOO_LARGE,
          ROLLED_BACK,
          TABLE_DISABLED,
          READ_ONLY,
          INTERNAL ->
          false;
    };
  }
}
