package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.disaster.DisasterDrill;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "disaster",
    description = "Back up amid faults, destroy the cluster, and restore into a new one.",
    footer = "refloat drill disaster --data-mb 512")
final class DisasterCommand extends DrillSubcommand {
  @Option(names = "--data-mb", paramLabel = "N", description = "The table's size. Default: 256.")
  private int dataMb = 256;

  @Override
  protected Drill drill() {
    return new DisasterDrill(scratch(), dataMb);
  }
}
