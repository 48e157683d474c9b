package io.refloat.protocol;

import io.grpc.Status;
import java.net.ConnectException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The process at an address belongs to another cluster, and has turned a call away unread. It is a
 * kind of refused connection, since it proves the same: none of our processes listens there.
 */
public final class WrongClusterException extends ConnectException {
  public WrongClusterException(Address peer, long theirs, long ours) {
    super(
        "%s refused the call, because %s and this process belongs to cluster %d"
            .formatted(
                peer,
                theirs == ClusterBinding.UNKNOWN
                    ? "it has not joined a cluster yet"
                    : "it belongs to cluster " + theirs,
                ours));
  }

  /** What a call that it ended fails with. */
  public Status toStatus() {
    return Status.UNAVAILABLE.withDescription(getMessage()).withCause(this);
  }

  /** Its message, if one is the cause of {@code failure}. */
  public static Optional<String> messageIn(@Nullable Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof WrongClusterException) {
        return Optional.ofNullable(cause.getMessage());
      }
    }
    return Optional.empty();
  }
}
