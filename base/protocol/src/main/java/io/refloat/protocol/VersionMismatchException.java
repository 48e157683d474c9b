package io.refloat.protocol;

import com.google.common.base.Throwables;
import io.grpc.Status;
import io.refloat.environment.ClusterVersion;
import java.net.ConnectException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A call was turned away unread, because one end's build does not suit the cluster's version. The
 * other process is alive, so this must never count as {@link Network#refused}.
 */
public final class VersionMismatchException extends ConnectException {
  private final boolean withoutVersions;

  public VersionMismatchException(Address peer, String objection) {
    this(peer, objection, false);
  }

  private VersionMismatchException(Address peer, String objection, boolean withoutVersions) {
    super(peer + " turned the call away, because " + objection);
    this.withoutVersions = withoutVersions;
  }

  public static VersionMismatchException ofBuildWithoutVersions(Address peer) {
    return new VersionMismatchException(
        peer,
        "that node is too old: it runs a build from before cluster version "
            + ClusterVersion.ROLLING_UPGRADES
            + ". Stop every node, and start them all with a newer one (see docs/operating/upgrading.md)",
        true);
  }

  /** Whether the call met a build that can work with no node of this one. */
  public static boolean isFromBuildWithoutVersions(@Nullable Throwable failure) {
    return failure != null
        && Throwables.getRootCause(failure) instanceof VersionMismatchException it
        && it.withoutVersions;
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
