package io.refloat.cli.drill;

import io.refloat.drill.stage.Shape;
import picocli.CommandLine.Option;

/** {@code --shape}, for every drill of the store. Each has its own default. */
final class ShapeOption {
  @Option(
      names = "--shape",
      paramLabel = "S",
      description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private Shape shape;

  ShapeOption(Shape usual) {
    shape = usual;
  }

  Shape get() {
    return shape;
  }
}
