package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.storage.HdfsDrill;
import io.refloat.drill.storage.StorageDrill;
import io.refloat.drill.storage.StorageShape;
import io.refloat.localcluster.StorageKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "storage",
    description = {
      "Check the file service while its nodes and racks are killed, paused, wiped, rolled back and"
          + " corrupted.",
      "Writers, followers and rival sealers check every answer. At the end everything is killed,"
          + " started and read again."
    },
    footer = {"refloat drill storage", "refloat drill storage --shape small --seed 7 --json"})
final class StorageDrillCommand extends DrillSubcommand {
  @Option(
      names = "--shape",
      paramLabel = "S",
      description =
          "standard (default): 24 writers, 10 file nodes in 5 racks, 20 faults a round. small: 20"
              + " slow writers, 4 file nodes, 5 faults.")
  private StorageShape shape = StorageShape.STANDARD;

  @Option(names = "--rounds", paramLabel = "N", description = "Of faults. Default: 1.")
  private int rounds = 1;

  @Mixin private final StorageChoice storage = new StorageChoice();

  @Override
  StorageKind storage() {
    return storage.kind;
  }

  @Override
  protected Drill drill() {
    return storage() == StorageKind.HDFS
        ? new HdfsDrill(shape, rounds)
        : new StorageDrill(shape, rounds);
  }
}
