package io.refloat.cli.drill;

import picocli.CommandLine.Command;

/** {@code refloat bench}. */
@Command(
    name = "bench",
    description = "Measure one part of Refloat.",
    footer = "refloat bench storage",
    subcommands = {
      MachineBenchCommand.class,
      StorageBenchCommand.class,
      CatalogBenchCommand.class,
      ProcedureBenchCommand.class,
      YcsbCommand.class
    })
public final class BenchCommand {}
