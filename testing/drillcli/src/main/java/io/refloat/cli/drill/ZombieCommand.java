package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.zombie.ZombieDrill;
import io.refloat.localcluster.StorageKind;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "zombie",
    description =
        "Pause a server in mid-flush, wake it after it was replaced, and tempt it to serve.",
    footer = "refloat drill zombie --pause 10s")
final class ZombieCommand extends DrillSubcommand {
  @Mixin private final StorageChoice storage = new StorageChoice();
  @Mixin private final ShapeOption shape = new ShapeOption(Shape.TINY);

  @Option(
      names = "--pause",
      paramLabel = "TIME",
      description = "With 0 it wakes the moment its log is fenced, in mid-split. Default: 90s.")
  private Duration pause = Duration.ofSeconds(90);

  @Override
  protected Drill drill() {
    return new ZombieDrill(shape.get(), pause);
  }

  @Override
  StorageKind storage() {
    return storage.kind;
  }
}
