package io.refloat.cli.run;

import io.refloat.protocol.Address;
import java.util.List;
import picocli.CommandLine.Option;

/** {@code --coordinators}, by which servers and gateways find the cluster. */
final class CoordinatorsOption {
  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every coordinator, active or not.")
  List<Address> all;
}
