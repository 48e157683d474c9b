package io.refloat.cli.drill;

import io.refloat.cli.frame.Logging;
import io.refloat.drill.Drill;
import io.refloat.drill.simulated.SimulationDrill;
import io.refloat.drill.simulated.files.FileServiceSimulation;
import io.refloat.drill.simulated.months.MonthsSimulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "simulation",
    description = {
      "Run the real coordinators, servers and client under faults, in virtual time.",
      "One seed repeats a run exactly. It uses one core, so start several with different seeds."
    },
    footer = {
      "refloat drill simulation --seeds 100",
      "refloat drill simulation --days 180",
      "refloat drill simulation --seed 4711 --seeds 1 --log seed.log"
    })
final class SimulationCommand extends DrillSubcommand {
  @Option(names = "--seeds", paramLabel = "N", description = "From --seed on. Default: 20.")
  private int seeds = 20;

  @Option(
      names = "--failures",
      paramLabel = "N",
      description = "Stop when this many seeds have failed. Default: 10.")
  private int failures = 10;

  /**
   * Off by default. It gains faults of the file service that repeat from a seed, and no speed. It
   * is off because it replaces the simulation of the store. Turn it on after a change to the file
   * service. See journal/decisions/storage-simulation.md.
   */
  @Option(
      names = "--file-service",
      description = "Simulate the file service instead: its client, file nodes and catalog.")
  private boolean fileService;

  @Option(
      names = "--only",
      paramLabel = "RUN",
      description =
          "Each seed has a plain run, a wide one with the whole data model, many clients and small"
              + " heaps, one of expiry under any faults of clocks, one of snapshots and undo, and one of loads and backups."
              + " Do only this one: plain, wide, expiry, snapshots or files.")
  private SimulationDrill.@Nullable Part only;

  @Option(
      names = "--days",
      paramLabel = "N",
      description =
          "Instead, run one seed of the store on the file service for this many days, and fail if"
              + " files, names, disk use or memory keep growing.")
  private @Nullable Integer days;

  @Option(names = "--log", paramLabel = "FILE", description = "Write what every node logs here.")
  private @Nullable Path log;

  @Override
  protected boolean hasRealNetwork() {
    return false;
  }

  @Override
  protected Drill drill() throws IOException {
    // Otherwise the JDK keeps the threads of every killed node, and their memory, for ever.
    System.setProperty("jdk.trackAllThreads", "false");
    if (log != null) {
      Logging.toFile(log);
    }
    if (days != null) {
      return new MonthsSimulation(days);
    }
    var parts = only == null ? EnumSet.allOf(SimulationDrill.Part.class) : EnumSet.of(only);
    return fileService
        ? new FileServiceSimulation(seeds, failures)
        : new SimulationDrill(seeds, failures, parts);
  }
}
