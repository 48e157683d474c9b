package io.refloat.cli.drill;

import static java.util.Objects.requireNonNullElse;

import io.refloat.drill.Drill;
import io.refloat.drill.pauses.PausesDrill;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "pauses",
    description =
        "Measure how long moves, splits and merges under load pause their keys, and check every"
            + " write.",
    footer = "refloat drill pauses --json")
final class PausesCommand extends MeasuringSubcommand {
  @Option(names = "--each", paramLabel = "N", description = "Operations of a kind. Default: 100.")
  private int each = 100;

  @Option(
      names = "--unflushed-kb",
      paramLabel = "N",
      description =
          "Written to an operation's shards beforehand. Default: a shard's part of the shape's log.")
  private @Nullable Integer unflushedKb;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Of live load, before the first operation. Default: 10s.")
  private Duration warmUp = Duration.ofSeconds(10);

  @Override
  protected Drill drill() {
    int usualKb = (shape().logMb() << 10) / (shape().shards() / shape().servers());
    return new PausesDrill(
        new PausesDrill.Plan(
            shape(), each, requireNonNullElse(unflushedKb, usualKb), warmUp, nodeOptions()));
  }
}
