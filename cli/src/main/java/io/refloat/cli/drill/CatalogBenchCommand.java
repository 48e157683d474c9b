package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.bench.CatalogBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "catalog",
    description = "Fill the catalog, then time its restart, its calls and a change of leader.",
    footer = "refloat bench catalog --files 200000")
final class CatalogBenchCommand extends DrillSubcommand {
  @Option(names = "--files", paramLabel = "N", description = "Default: 2000000.")
  private int files = 2_000_000;

  @Override
  protected Drill drill() {
    return new CatalogBench(files);
  }
}
