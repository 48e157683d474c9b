package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.rolling.RollingRestartDrill;
import io.refloat.drill.stage.Shape;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "rolling-restart",
    description =
        "Restart every node in turn under load, draining each server first. No request may fail.",
    footer = "refloat drill rolling-restart --shape small")
final class RollingRestartCommand extends DrillSubcommand {
  @Mixin private final ShapeOption shape = new ShapeOption(Shape.TINY);

  @Override
  protected Drill drill() {
    return new RollingRestartDrill(shape.get());
  }
}
