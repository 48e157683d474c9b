package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.bench.ProcedureBench;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "procedures",
    description =
        "Measure durable steps a second, also with 10,000 blocked, and replay of the log.",
    footer = "refloat bench procedures --shards 1000000")
final class ProcedureBenchCommand extends DrillSubcommand {
  @Option(names = "--seconds", paramLabel = "S", description = "For each rate. Default: 4.")
  private double seconds = 4;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Records of 256 bytes in the state. Default: 240000.")
  private int shards = 240_000;

  @Option(
      names = "--replay",
      paramLabel = "N",
      description = "Records in the log that is replayed. Default: 10000000.")
  private long replay = 10_000_000;

  @Override
  protected Drill drill() {
    return new ProcedureBench(Duration.ofMillis(Math.round(seconds * 1e3)), shards, replay);
  }
}
