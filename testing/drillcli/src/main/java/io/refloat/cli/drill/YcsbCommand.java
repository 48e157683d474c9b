package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.ycsb.CoreWorkload;
import io.refloat.drill.ycsb.YcsbBench;
import io.refloat.localcluster.StorageKind;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "ycsb",
    description = {
      "Load a table with YCSB, and run its workloads A to F with its check of the values on.",
      "Without --cluster it starts four servers of its own."
    },
    footer = {
      "refloat bench ycsb",
      "refloat bench ycsb --records 10000000 --cluster c1:7300,c2:7300"
    })
final class YcsbCommand extends DrillSubcommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "WORKLOAD",
      description = "Some of A to F. Default: all.")
  private Set<CoreWorkload> only = EnumSet.noneOf(CoreWorkload.class);

  @Option(names = "--records", paramLabel = "N", description = "Of 1 KB each. Default: 200000.")
  private long records = 200_000;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Each waits for every answer. Default: 64.")
  private int threads = 64;

  @Option(names = "--each", paramLabel = "TIME", description = "For each workload. Default: 20s.")
  private Duration each = Duration.ofSeconds(20);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Of mixed calls before the first workload. Default: as long as --each.")
  private Optional<Duration> warmUp = Optional.empty();

  @Mixin private final StorageChoice storage = new StorageChoice();

  @Override
  protected Drill drill() {
    Set<CoreWorkload> workloads = only.isEmpty() ? EnumSet.allOf(CoreWorkload.class) : only;
    return new YcsbBench(
        new YcsbBench.Plan(
            workloads, records, threads, each, warmUp.orElse(each), givenAddresses(), scratch()));
  }

  @Override
  StorageKind storage() {
    return storage.kind;
  }
}
