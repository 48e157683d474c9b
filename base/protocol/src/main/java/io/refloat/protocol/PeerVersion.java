package io.refloat.protocol;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.version.VersionsGrpc;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The versions at one end of a call, and the rule for which two ends may talk. */
public record PeerVersion(VersionRange supported, Optional<ClusterVersion> active) {
  /** Clients outlive upgrades, since their protocol only grows. Raise this if that ever ends. */
  private static final ClusterVersion OLDEST_CLIENT = ClusterVersion.OLDEST_STORED;

  /** A build that does not say. */
  static final PeerVersion UNSTATED =
      new PeerVersion(
          new VersionRange(ClusterVersion.OLDEST_STORED, ClusterVersion.OLDEST_STORED),
          Optional.empty());

  private static final Pattern HEADER = Pattern.compile("(\\d{1,9}) (\\d{1,9})(?: (\\d{1,9}))?");

  public static PeerVersion of(VersionGate gate) {
    return new PeerVersion(gate.supported(), gate.active());
  }

  static PeerVersion parse(@Nullable String header) {
    Matcher numbers = HEADER.matcher(header == null ? "" : header);
    if (!numbers.matches()) {
      return UNSTATED;
    }
    return new PeerVersion(
        VersionRange.of(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2))),
        Optional.ofNullable(numbers.group(3)).map(Integer::parseInt).map(ClusterVersion::new));
  }

  String toHeader() {
    return supported.oldest() + " " + supported.newest() + active.map(it -> " " + it).orElse("");
  }

  /** Why this end must turn away a call of {@code method}, in words for the caller's user. */
  public Optional<String> objectionTo(PeerVersion caller, String method) {
    if (!method.startsWith("refloat.") || method.startsWith(VersionsGrpc.SERVICE_NAME)) {
      return Optional.empty();
    }
    if (AccessPolicy.leastRoleFor(method) != AccessRole.NODE) {
      ClusterVersion cluster = active.orElse(supported.newest());
      return OLDEST_CLIENT.isAfter(caller.supported.newest())
              || caller.supported.oldest().isAfter(caller.active.orElse(cluster))
          ? Optional.of(caller.supported.mismatch("this process", cluster))
          : Optional.empty();
    }
    // One of the two may have yet to hear of a rise. If neither knows, any common version will do.
    ClusterVersion cluster =
        Stream.concat(active.stream(), caller.active.stream())
            .reduce(ClusterVersion::max)
            .orElse(supported.oldest().max(caller.supported.oldest()));
    if (!caller.supported.contains(cluster)) {
      return Optional.of(caller.supported.mismatch("this process", cluster));
    }
    return supported.contains(cluster)
        ? Optional.empty()
        : Optional.of(supported.mismatch("that node", cluster));
  }
}
