package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.steady.SteadyDrill;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "steady",
    description = "Measure the rate, cost and latency of writes with no fault, and check them all.",
    footer = "refloat drill steady --json")
final class SteadyCommand extends DrillSubcommand {
  @Option(
      names = "--shape",
      paramLabel = "S",
      description = "tiny, small, twentieth or full. Default: small.")
  private Shape shape = Shape.SMALL;

  @Option(
      names = "--measure",
      paramLabel = "TIME",
      description = "For each of the three measurements. Default: 10s.")
  private Duration length = Duration.ofSeconds(10);

  @Override
  protected Drill drill() {
    return new SteadyDrill(shape, length);
  }
}
