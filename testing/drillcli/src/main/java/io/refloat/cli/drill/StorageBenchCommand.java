package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.bench.StorageBench;
import io.refloat.localcluster.StorageKind;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "storage",
    description = "Measure appends, beside the bare disk's, and reads.",
    footer = "refloat bench storage --scratch /mnt/ssd")
final class StorageBenchCommand extends DrillSubcommand {
  @Mixin private final StorageChoice storage = new StorageChoice();

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "For each measurement, at most. Default: 3.")
  private double seconds = 3;

  @Override
  protected Drill drill() {
    return new StorageBench(Duration.ofMillis(Math.round(seconds * 1e3)));
  }

  @Override
  StorageKind storage() {
    return storage.kind;
  }
}
