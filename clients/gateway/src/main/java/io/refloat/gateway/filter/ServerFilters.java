package io.refloat.gateway.filter;

import com.google.protobuf.ByteString;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Limits;
import java.util.Optional;

/**
 * Which filters every server of a cluster knows. A gateway applies the others to what it has
 * fetched.
 */
public enum ServerFilters {
  /** Families, exact qualifiers, times, versions and the first columns. */
  BASIC,
  ALL;

  public static ServerFilters at(VersionGate version) {
    return version.allows(ClusterVersion.V7) ? ALL : BASIC;
  }

  /** Its bounds are sent with every read, so they must be short. */
  Optional<BytesFilter> within(ByteInterval interval) {
    return this == ALL
            && !interval.isEmpty()
            && interval.longerBound() <= Limits.MAX_QUALIFIER_BYTES
        ? Optional.of(new BytesFilter(interval, null))
        : Optional.empty();
  }

  Optional<BytesFilter> matching(ByteString pattern, int longestBytes) {
    var regex = new BigtableRegex(pattern);
    return this == ALL && regex.suitsServers(longestBytes)
        ? Optional.of(new BytesFilter(ByteInterval.ALL, regex))
        : Optional.empty();
  }
}
