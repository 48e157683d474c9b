package io.refloat.cli.drill;

import io.refloat.drill.stage.CasePlan;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a drill whose cases each set a time of trouble beside the calm before it. */
final class CaseOptions {
  @Option(
      names = "--hold",
      paramLabel = "TIME",
      description = "The length of each case's trouble. Default: 30s.")
  private Duration hold = Duration.ofSeconds(30);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Of live load before it. The second half is the control. Default: 30s.")
  private Duration warmUp = Duration.ofSeconds(30);

  @Option(
      names = "--writes-per-s",
      paramLabel = "N",
      description = "The live load. Default: the shape's.")
  private @Nullable Integer writesPerSecond;

  @Mixin private final ClientsOption clients = new ClientsOption();

  CasePlan plan(Shape shape, NodeOptions options) {
    int rate = Objects.requireNonNullElse(writesPerSecond, shape.load(0).writesPerSecond());
    return new CasePlan(shape, rate, clients.get(), warmUp, hold, options);
  }
}
