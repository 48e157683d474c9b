package io.refloat.drill.load;

import com.google.common.base.Throwables;
import io.refloat.client.RefloatException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /**
   * Whether this is one of the two refusals that a client does not wait out by itself: for
   * overload, or of a write while the drill has filled the disks.
   */
  boolean isToComeAgain(@Nullable Throwable failure, boolean isOfWrite) {
    return failure != null
        && Throwables.getCausalChain(failure).stream()
            .flatMap(
                it -> it instanceof RefloatException told ? Stream.of(told.code()) : Stream.empty())
            .findFirst()
            .filter(
                code ->
                    code == RefloatException.Code.OVERLOADED
                        || (code == RefloatException.Code.STORAGE_FULL
                            && isOfWrite
                            && disksMayBeFull()))
            .isPresent();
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
          PAUSED,
          INTERNAL ->
          false;
    };
  }
}
