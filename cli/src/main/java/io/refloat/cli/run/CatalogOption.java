package io.refloat.cli.run;

import io.refloat.protocol.Address;
import java.util.List;
import picocli.CommandLine.Option;

/** {@code --catalog}, by which every node finds shared storage. */
final class CatalogOption {
  @Option(
      names = "--catalog",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The members of the file service's catalog.")
  List<Address> members;
}
