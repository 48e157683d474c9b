package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.load.RowStyle;
import io.refloat.drill.steady.MetricsDrill;
import io.refloat.drill.steady.SteadyDrill;
import io.refloat.drill.steady.SteadyPlan;
import io.refloat.drill.steady.SteadyPlan.Part;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "steady",
    description = {
      "Measure the rate, cost and latency of writes with no fault, and check them all.",
      "With --clients it measures only open-loop traffic, at 3,333 writes a second for each server."
    },
    footer = {
      "refloat drill steady --json",
      "refloat drill steady --only batched --measure 5s",
      "refloat drill steady --clients 300 --json"
    })
final class SteadyCommand extends MeasuringSubcommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "PART",
      description =
          "Some of heap, batched, single and latency. Default: all, or latency with --clients.")
  private Set<Part> only = EnumSet.noneOf(Part.class);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Before each timed part. Default: twice the time measured.")
  private @Nullable Duration warmUp;

  @Option(
      names = "--measure",
      paramLabel = "TIME",
      description = "For each timed part. Default: 10s.")
  private Duration length = Duration.ofSeconds(10);

  @Option(
      names = "--rows",
      paramLabel = "KIND",
      description =
          "plain, or metrics: write time series for the time measured, and report their size and the speed of dashboards. Default: plain.")
  private RowStyle rows = RowStyle.PLAIN;

  @Option(
      names = "--writes-per-s",
      paramLabel = "N",
      description = "The open-loop traffic. Default: the shape's, but see --clients.")
  private @Nullable Integer writesPerSecond;

  @Mixin private final ClientsOption clients = new ClientsOption();

  @Override
  protected Drill drill() {
    if (rows == RowStyle.METRICS
        && (!only.isEmpty() || warmUp != null || clients.isGiven() || writesPerSecond != null)) {
      throw new IllegalArgumentException(
          "--only, --warm-up, --clients and --writes-per-s are for plain rows");
    }
    // The flushes and compactions that other parts leave behind would be charged to the clients.
    Set<Part> usualParts = clients.isGiven() ? EnumSet.of(Part.LATENCY) : EnumSet.allOf(Part.class);
    int usualRate =
        clients.isGiven() ? shape().tidewellsWritesPerSecond() : shape().load(0).writesPerSecond();
    var plan =
        new SteadyPlan(
            shape(),
            only.isEmpty() ? usualParts : only,
            clients.get(),
            Objects.requireNonNullElse(writesPerSecond, usualRate),
            warmUp == null ? length.multipliedBy(2) : warmUp,
            length,
            nodeOptions());
    return rows == RowStyle.METRICS ? new MetricsDrill(plan) : new SteadyDrill(plan);
  }
}
