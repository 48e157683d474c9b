package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.overload.OverloadDrill;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import java.util.OptionalInt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "overload",
    description = {
      "Offer one table several times the cluster's capacity, and check every answer.",
      "Goodput must stay at 80%% of the capacity, the excess be refused early, a quiet table's p99"
          + " stay within three times its usual, and latency be normal 10 s after the end."
    },
    footer = "refloat drill overload --json")
final class OverloadCommand extends MeasuringSubcommand {
  @Option(names = "--times", paramLabel = "N", description = "The capacity. Default: 3.")
  private int times = 3;

  @Mixin private final ClientsOption clients = new ClientsOption();

  @Option(names = "--length", paramLabel = "TIME", description = "Of the overload. Default: 2m.")
  private Duration length = Duration.ofMinutes(2);

  @Option(
      names = "--step",
      paramLabel = "TIME",
      description = "For each rate in the search for the capacity. Default: 10s.")
  private Duration step = Duration.ofSeconds(10);

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "Of the busy table's requests. Default: 10s.")
  private Duration timeout = Duration.ofSeconds(10);

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "In writes a second, from an earlier run. Default: search for it.")
  private int capacity;

  OverloadCommand() {
    super(Shape.TINY);
  }

  @Override
  protected Drill drill() {
    OptionalInt known = capacity > 0 ? OptionalInt.of(capacity) : OptionalInt.empty();
    return new OverloadDrill(
        shape(), times, clients.get(), length, step, timeout, known, nodeOptions());
  }
}
