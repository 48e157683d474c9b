package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.chaos.BadDisk;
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
      names = "--calm",
      paramLabel = "TIME",
      description = "Of live traffic between the losses, and twice before them. Default: 10s.")
  private Duration calm = Duration.ofSeconds(10);

  @Option(
      names = "--data-mb",
      paramLabel = "N",
      description = "What each server has in files. Default: 0.")
  private int dataMb;

  @Option(
      names = "--log-mb",
      paramLabel = "N",
      description = "What is written to each server just before each loss. Default: 0.")
  private int logMb;

  @Option(
      names = "--bad-disk",
      paramLabel = "HOW",
      description =
          "One disk of storage comes back old, cut or empty from each loss. Default: none.")
  private BadDisk badDisk = BadDisk.NONE;

  /**
   * Off by default. It repeats the power cuts of chaos alone, in about four minutes. It is off
   * because a shape is closer to a real cluster. Turn it on to study a slow start that chaos has
   * shown. See journal/decisions/cold-start.md and journal/decisions/starved-restart.md.
   */
  @Option(
      names = "--like-chaos",
      description = "Use the cluster, settings and traffic of 'drill chaos' instead of a shape.")
  private boolean likeChaos;

  @Override
  protected Drill drill() {
    var plan = new PowerLossDrill.Plan(losses, outage, calm, dataMb, logMb, badDisk);
    return likeChaos
        ? PowerLossDrill.likeChaos(nodeOptions(), storage(), plan)
        : new PowerLossDrill(
            shape().cluster(), nodeOptions().after(Tuning.DEFAULTS), shape()::load, plan);
  }
}
