package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.storage.StorageDrill;
import io.refloat.drill.storage.StorageShape;
import picocli.CommandLine.Command;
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

  @Override
  protected Drill drill() {
    return new StorageDrill(shape, rounds);
  }
}
