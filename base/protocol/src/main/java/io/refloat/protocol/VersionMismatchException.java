package io.refloat.protocol;

import com.google.common.base.Throwables;
import io.grpc.Status;
import java.net.ConnectException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A call was turned away unread, because one end's build does not suit the cluster's version. The
 * other process is alive, so this must never count as {@link Network#refused}.
 */
public final class VersionMismatchException extends ConnectException {
  public VersionMismatchException(Address peer, String objection) {
    super(peer + " turned the call away, because " + objection);
  }

  public static VersionMismatchException ofBuildWithoutVersions(Address peer) {
    return new VersionMismatchException(
        peer,
        "that node is too old: it runs a build without cluster versions. Stop every node, and start them all with a newer one (see docs/operating/upgrading.md)");
  }

  /** What a call that it ended fails with. It may be retried, as an upgrade is often under way. */
  public Status toStatus() {
    return Status.UNAVAILABLE.withDescription(getMessage()).withCause(this);
  }

  /** Its message, if one is the cause of {@code failure}. */
  public static Optional<String> messageIn(@Nullable Throwable failure) {
    return Optional.ofNullable(failure)
        .map(Throwables::getRootCause)
        .filter(VersionMismatchException.class::isInstance)
        .map(Throwable::getMessage);
  }
}
