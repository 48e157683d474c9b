package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.bench.CatalogBench;
import io.refloat.drill.bench.ElectionBench;
import io.refloat.drill.bench.crowd.CrowdBench;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "catalog",
    description = "Fill the catalog, then time its restart, its calls and a change of leader.",
    footer = "refloat bench catalog --files 200000")
final class CatalogBenchCommand extends DrillSubcommand {
  @Option(names = "--files", paramLabel = "N", description = "Default: 2000000.")
  private int files = 2_000_000;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "Instead, put the catalog among N file nodes that hold no data and N servers, and time"
              + " the fences of lost racks.")
  private @Nullable Integer nodes;

  @Option(
      names = "--starve",
      paramLabel = "N",
      description =
          "Instead, make five members share one core with N busy loops, and count elections.")
  private @Nullable Integer busyLoops;

  @Override
  protected Drill drill() {
    if (busyLoops != null) {
      return new ElectionBench(busyLoops);
    }
    return nodes == null ? new CatalogBench(files) : new CrowdBench(nodes);
  }
}
