package io.refloat.cli.drill;

import picocli.CommandLine.Command;

/** {@code refloat drill}. */
@Command(
    name = "drill",
    description = {
      "Apply load and faults to a cluster, and check what clients saw against the promises.",
      "A drill makes a throwaway cluster, whatever $REFLOAT_CLUSTER says. Only --cluster lets it"
          + " loose on one of yours."
    },
    footer = "refloat drill storage",
    subcommands = {
      RackLossCommand.class,
      PowerLossCommand.class,
      LifetimeCommand.class,
      ZombieCommand.class,
      DisasterCommand.class,
      ChaosCommand.class,
      HostileCommand.class,
      FailoverCommand.class,
      FalseAlarmsCommand.class,
      LimpCommand.class,
      RollingRestartCommand.class,
      SimulationCommand.class,
      WitnessCommand.class,
      StuckLockCommand.class,
      SplitBurstCommand.class,
      CoordinatorRestartCommand.class,
      FleetCommand.class,
      SteadyCommand.class,
      CapacityCommand.class,
      OverloadCommand.class,
      NeighboursCommand.class,
      PausesCommand.class,
      StorageDrillCommand.class,
      HistoryCommand.class
    })
public final class DrillCommand {}
