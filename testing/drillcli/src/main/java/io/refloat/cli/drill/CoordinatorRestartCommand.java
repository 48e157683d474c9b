package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.restart.RestartDrill;
import io.refloat.drill.restart.RestartPlan;
import io.refloat.drill.stage.Shape;
import io.refloat.localcluster.StorageKind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator-restart",
    description = {
      "Restart a coordinator with and without a snapshot of a long log, then freeze it.",
      "The servers are stand-ins that hold no data, so the writes that are counted and checked are operations and reports of flushes.",
      "The full shape takes minutes and 8 GiB."
    },
    footer = "refloat drill coordinator-restart --json")
final class CoordinatorRestartCommand extends DrillSubcommand {
  @Mixin private final StorageChoice storage = new StorageChoice();
  @Mixin private final ShapeOption shape = new ShapeOption(Shape.FULL);

  @Option(
      names = "--entries",
      paramLabel = "N",
      description = "Of the procedure log. Default: the shape's, which for full is 10000000.")
  private @Nullable Long entries;

  @Override
  protected Drill drill() {
    RestartPlan plan = RestartPlan.of(shape.get());
    return new RestartDrill(entries == null ? plan : plan.withEntries(entries));
  }

  @Override
  StorageKind storage() {
    return storage.kind;
  }
}
