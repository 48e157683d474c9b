package io.refloat.cli.run;

import picocli.CommandLine.Command;

/** {@code refloat run}. */
@Command(
    name = "run",
    description = "Run one node of a cluster in the foreground, until it is signalled.",
    footer = "refloat run --help",
    preprocessor = ConfigOption.class,
    subcommands = {
      CatalogCommand.class,
      FileNodeCommand.class,
      CoordinatorCommand.class,
      ServerCommand.class,
      GatewayCommand.class,
      HdfsDaemonCommand.NameNodeCommand.class,
      HdfsDaemonCommand.DataNodeCommand.class
    })
public final class RunCommand {}
