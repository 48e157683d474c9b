package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stucklock.StuckLockDrill;
import io.refloat.localcluster.StorageKind;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "stuck-lock",
    description =
        "Queue operations behind one that is stuck with a table's lock, and kill a server.",
    footer = "refloat drill stuck-lock --json")
final class StuckLockCommand extends DrillSubcommand {
  @Mixin private final StorageChoice storage = new StorageChoice();
  @Mixin private final ShapeOption shape = new ShapeOption(Shape.SMALL);

  @Option(names = "--queued", paramLabel = "N", description = "Default: 10000.")
  private int queued = 10_000;

  @Option(
      names = "--flooded-tables",
      paramLabel = "N",
      description = "Meanwhile, run as many operations at once on N further tables. Default: none.")
  private int floodedTables;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "End the stuck one by this deadline, such as 60s, and not by a cancel.")
  private @Nullable Duration deadline;

  @Override
  protected Drill drill() {
    return new StuckLockDrill(shape.get(), queued, floodedTables, Optional.ofNullable(deadline));
  }

  @Override
  StorageKind storage() {
    return storage.kind;
  }
}
