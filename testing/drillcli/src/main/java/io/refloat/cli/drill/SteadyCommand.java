package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.load.RowStyle;
import io.refloat.drill.steady.MetricsDrill;
import io.refloat.drill.steady.SteadyDrill;
import io.refloat.drill.steady.SteadyPlan;
import io.refloat.drill.steady.SteadyPlan.Part;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "steady",
    description = "Measure the rate, cost and latency of writes with no fault, and check them all.",
    footer = {"refloat drill steady --json", "refloat drill steady --only batched --measure 5s"})
final class SteadyCommand extends MeasuringSubcommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "PART",
      description = "Some of heap, batched, single and latency. Default: all.")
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

  @Override
  protected Drill drill() {
    if (rows == RowStyle.METRICS && (!only.isEmpty() || warmUp != null)) {
      throw new IllegalArgumentException("--only and --warm-up are for plain rows");
    }
    var plan =
        new SteadyPlan(
            shape(),
            only.isEmpty() ? EnumSet.allOf(Part.class) : only,
            warmUp == null ? length.multipliedBy(2) : warmUp,
            length,
            nodeOptions());
    return rows == RowStyle.METRICS ? new MetricsDrill(plan) : new SteadyDrill(plan);
  }
}
