package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.splitburst.SplitBurstDrill;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "split-burst",
    description = "Split every shard of a table at once, under load. No write may wait over 1 s.",
    footer = "refloat drill split-burst --json")
final class SplitBurstCommand extends DrillSubcommand {
  @Mixin private final ShapeOption shape = new ShapeOption(Shape.TINY);

  @Option(names = "--shards", paramLabel = "N", description = "Default: 4000.")
  private int shards = 4_000;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "How long the load runs before the splits begin. Default: 10s.")
  private Duration warmUp = Duration.ofSeconds(10);

  @Override
  protected Drill drill() {
    return new SplitBurstDrill(shape.get(), shards, warmUp);
  }
}
