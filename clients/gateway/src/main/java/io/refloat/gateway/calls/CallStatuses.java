package io.refloat.gateway.calls;

import com.google.common.base.Ascii;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.client.MissingFamilyException;
import io.refloat.client.RefloatException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a caller is told of a failure. The codes decide what Bigtable's clients try again. */
public final class CallStatuses {
  private static final Logger log = LoggerFactory.getLogger(CallStatuses.class);

  /** A message may quote the request, and gRPC drops the whole status if it is over 8 KB. */
  private static final int LONGEST_MESSAGE = 600;

  private CallStatuses() {}

  public static StatusRuntimeException invalid(String why) {
    return failure(Status.INVALID_ARGUMENT, why);
  }

  public static StatusRuntimeException unimplemented(String what) {
    return failure(Status.UNIMPLEMENTED, "Refloat does not support " + what);
  }

  /** How Bigtable answers a filter that names a family which the table lacks. */
  public static StatusRuntimeException notFound(MissingFamilyException missing) {
    return failure(Status.NOT_FOUND, String.valueOf(missing.getMessage()));
  }

  public static StatusRuntimeException failure(Status code, String why) {
    return code.withDescription(shortened(why)).asRuntimeException();
  }

  public static Status of(Throwable failure) {
    return switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
      case StatusRuntimeException refusal -> refusal.getStatus();
      case RefloatException told -> codeOf(told).withDescription(shortened(told.getMessage()));
      default -> {
        log.error("A call failed", failure);
        yield Status.INTERNAL.withDescription(shortened(failure));
      }
    };
  }

  private static Status codeOf(RefloatException failure) {
    if (failure.effect() == RefloatException.Effect.UNKNOWN) {
      // The one code of which gRPC says that the change may have been made.
      return Status.DEADLINE_EXCEEDED;
    }
    return switch (failure.code()) {
      case INVALID -> Status.INVALID_ARGUMENT;
      case NOT_FOUND -> Status.NOT_FOUND;
      case ALREADY_EXISTS -> Status.ALREADY_EXISTS;
      case TIMED_OUT, OVERLOADED, FORGOTTEN, ABORTED -> Status.UNAVAILABLE;
      case TABLE_DISABLED, READ_ONLY, PAUSED -> Status.FAILED_PRECONDITION;
      case STORAGE_FULL -> Status.RESOURCE_EXHAUSTED;
      case ROW_TOO_LARGE -> Status.FAILED_PRECONDITION;
      case ROLLED_BACK -> Status.ABORTED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case INTERNAL -> Status.INTERNAL;
    };
  }

  private static String shortened(@Nullable Object message) {
    return Ascii.truncate(String.valueOf(message), LONGEST_MESSAGE, "...");
  }
}
