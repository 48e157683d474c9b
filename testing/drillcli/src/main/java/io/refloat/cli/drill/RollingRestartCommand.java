package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.Drill;
import io.refloat.drill.rolling.RollingRestartDrill;
import io.refloat.drill.stage.Shape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rolling-restart",
    description =
        "Restart every node in turn under load, draining each server first. No request may fail.",
    footer = "refloat drill rolling-restart --shape small")
final class RollingRestartCommand extends DrillSubcommand {
  @Mixin private final ShapeOption shape = new ShapeOption(Shape.TINY);

  @Option(
      names = "--new-build",
      paramLabel = "REFLOAT",
      description =
          "The refloat command of a later build. The cluster then goes to that one rack by rack,"
              + " back, forward again and through finalizing, and loses a rack on the way.")
  private @Nullable Path newBuild;

  @Option(
      names = "--by-rack",
      description = "Restart all nodes of a rack together, as for an upgrade.")
  private boolean byRack;

  @Override
  protected Drill drill() {
    if (newBuild != null && !(Files.isRegularFile(newBuild) && Files.isExecutable(newBuild))) {
      throw new CommandFailure(
          "--new-build takes a program, such as a release's bin/refloat, not " + newBuild);
    }
    return new RollingRestartDrill(
        shape.get(), byRack, Optional.ofNullable(newBuild).map(Path::toAbsolutePath));
  }
}
