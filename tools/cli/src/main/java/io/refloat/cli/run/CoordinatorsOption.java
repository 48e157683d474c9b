package io.refloat.cli.run;

import io.refloat.protocol.ClusterAddress;
import java.util.List;
import picocli.CommandLine.Option;

/** {@code --coordinators}, by which servers and gateways find the cluster. */
final class CoordinatorsOption {
  @Option(
      names = "--coordinators",
      required = true,
      paramLabel = ClusterAddress.LABEL,
      description = "The cluster's id if it is known, and every coordinator, active or not.")
  private List<String> parts;

  ClusterAddress get() {
    return ClusterAddress.parse(String.join(",", parts));
  }
}
