package io.refloat.cli.run;

import io.refloat.protocol.Address;
import java.util.List;
import picocli.CommandLine.Option;

/** {@code --catalog}, by which the file service's own nodes find each other. */
final class CatalogOption {
  @Option(
      names = "--catalog",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The members of the file service's catalog.")
  List<Address> members;
}
