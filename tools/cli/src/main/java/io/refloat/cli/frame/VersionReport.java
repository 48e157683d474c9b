package io.refloat.cli.frame;

import io.refloat.environment.VersionRange;
import io.refloat.protocol.version.NodeVersion;
import org.jspecify.annotations.Nullable;

/**
 * A node's build, as commands show it. All is null if the node does not answer.
 *
 * @param version the newest cluster version that it supports
 */
public record VersionReport(
    @Nullable Integer version, @Nullable Integer oldestVersion, @Nullable String commit) {
  public static final VersionReport UNKNOWN = new VersionReport(null, null, null);

  public static VersionReport of(NodeVersion node) {
    return new VersionReport(node.getNewest(), node.getOldest(), node.getCommit());
  }

  public @Nullable String text() {
    return version == null || oldestVersion == null
        ? null
        : VersionRange.of(oldestVersion, version) + " (" + commit + ")";
  }
}
