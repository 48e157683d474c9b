package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.neighbours.Neighbour;
import io.refloat.drill.neighbours.NeighboursDrill;
import io.refloat.drill.stage.Shape;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "neighbours",
    description = {
      "Have one caller misbehave, measure what it costs the others, and check every answer.",
      "A case takes about 90 s. A flood fills the disk as fast as it can."
    },
    footer = {
      "refloat drill neighbours --json",
      "refloat drill neighbours --only flood,scans/same-table --clients 300"
    })
final class NeighboursCommand extends MeasuringSubcommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "CASE",
      description =
          "flood, scans, hot-row or backfill, alone or followed by /other-table or /same-table."
              + " all/rack-loss loses a rack amid all four. Default: every case.")
  private List<String> only = List.of();

  @Option(names = "--gateway", description = "The job goes through a Bigtable gateway.")
  private boolean throughGateway;

  @Mixin private final CaseOptions each = new CaseOptions();

  NeighboursCommand() {
    super(Shape.TINY);
  }

  @Override
  protected Drill drill() {
    return new NeighboursDrill(
        only.isEmpty() ? Neighbour.ALL : Neighbour.named(only),
        each.plan(shape(), nodeOptions()),
        throughGateway);
  }
}
