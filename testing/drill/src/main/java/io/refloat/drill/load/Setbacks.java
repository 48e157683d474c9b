package io.refloat.drill.load;

import io.refloat.client.RefloatException;
import java.util.function.BooleanSupplier;

/** The failures of valid requests that a drill's faults and load explain. Thread-safe. */
public final class Setbacks {
  private volatile BooleanSupplier disksMayBeFull = () -> false;

  /** At any other time, a request that is refused for lack of room breaks a promise. */
  public void expectFullDisks(boolean mayBeFull) {
    expectFullDisksWhile(() -> mayBeFull);
  }

  /** The same by a judge that is asked at each refusal, from any thread. */
  public void expectFullDisksWhile(BooleanSupplier mayBeFull) {
    disksMayBeFull = mayBeFull;
  }

  public boolean disksMayBeFull() {
    return disksMayBeFull.getAsBoolean();
  }

  /** Whether the failure is explained, so that trying again makes sense. */
  public boolean isPassing(RefloatException failure) {
    return switch (failure.code()) {
      case TIMED_OUT, OVERLOADED, FORGOTTEN, ABORTED -> true;
      case STORAGE_FULL -> disksMayBeFull();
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
