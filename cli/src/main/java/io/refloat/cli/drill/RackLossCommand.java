package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.Drill;
import io.refloat.drill.rackloss.RackLossDrill;
import io.refloat.drill.rackloss.RackLossPlan;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossPlan.Fault;
import io.refloat.drill.stage.Shape;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rack-loss",
    description = "Lose a rack under live traffic, measure the blackout, and check every write.",
    footer = "refloat drill rack-loss --shape small --with-coordinator --json")
final class RackLossCommand extends DrillSubcommand {
  @Option(
      names = "--shape",
      paramLabel = "S",
      description = "tiny, small, twentieth or full. Default: small.")
  private Shape shape = Shape.SMALL;

  @Option(
      names = "--log-mb",
      paramLabel = "N",
      description = "The unflushed log of each lost server. Default: the shape's.")
  private @Nullable Integer logMb;

  @Option(
      names = "--writes-per-s",
      paramLabel = "N",
      description = "The live load. Default: the shape's.")
  private @Nullable Integer writesPerSecond;

  @Option(names = "--fault", paramLabel = "HOW", description = "silent or kill. Default: silent.")
  private Fault fault = Fault.SILENT;

  @Option(names = "--with-coordinator", description = "The rack holds the active coordinator.")
  private boolean withCoordinator;

  @Option(
      names = "--kill-coordinator",
      description = "Kill the active coordinator as soon as it has begun the recovery.")
  private boolean killCoordinator;

  @Option(names = "--unsplit", description = "Nothing is split ahead of the fault.")
  private boolean unsplit;

  @Override
  protected Drill drill() {
    return new RackLossDrill(
        new RackLossPlan(
            shape,
            logMb == null ? shape.logMb() : logMb,
            fault,
            coordinatorFate(),
            unsplit,
            Optional.ofNullable(writesPerSecond)),
        _ -> {});
  }

  private CoordinatorFate coordinatorFate() {
    if (withCoordinator && killCoordinator) {
      throw new CommandFailure("give either --with-coordinator or --kill-coordinator");
    }
    if (withCoordinator) {
      return CoordinatorFate.LOST_WITH_THE_RACK;
    }
    return killCoordinator ? CoordinatorFate.KILLED_IN_MID_RECOVERY : CoordinatorFate.SPARED;
  }
}
