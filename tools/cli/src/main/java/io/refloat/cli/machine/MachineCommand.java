package io.refloat.cli.machine;

import picocli.CommandLine.Command;

/** {@code refloat machine}. */
@Command(
    name = "machine",
    description = "Start and stop this machine's nodes of a cluster that spans many machines.",
    footer = "refloat machine status --dir /data/refloat",
    subcommands = {
      MachineUpCommand.class,
      MachineStatusCommand.class,
      MachineRestartCommand.class,
      MachineDownCommand.class
    })
public final class MachineCommand {}
