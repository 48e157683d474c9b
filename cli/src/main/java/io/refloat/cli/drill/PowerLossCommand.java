package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.chaos.PowerLossDrill;
import io.refloat.localcluster.Tuning;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "power-loss",
    description = "Cut the power of every node under load, start them all, and time the way back.",
    footer = {
      "refloat drill power-loss --json",
      "taskset -c 0-1 refloat drill power-loss --like-chaos"
    })
final class PowerLossCommand extends MeasuringSubcommand {
  @Option(names = "--losses", paramLabel = "N", description = "How often (${DEFAULT-VALUE}).")
  private int losses = 3;

  @Option(
      names = "--outage",
      paramLabel = "TIME",
      description = "How long the nodes stay off while requests pile up. Default: 10s.")
  private Duration outage = Duration.ofSeconds(10);

  @Option(
      names = "--like-chaos",
      description = "Use the cluster, settings and traffic of 'drill chaos' instead of a shape.")
  private boolean likeChaos;

  @Override
  protected Drill drill() {
    return likeChaos
        ? PowerLossDrill.likeChaos(nodeOptions(), losses, outage)
        : new PowerLossDrill(
            shape().cluster(), nodeOptions().after(Tuning.DEFAULTS), shape()::load, losses, outage);
  }
}
