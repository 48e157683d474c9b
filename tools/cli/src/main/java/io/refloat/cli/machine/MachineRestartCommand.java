package io.refloat.cli.machine;

import io.refloat.localcluster.DeployedMachine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "restart",
    description = {
      "Stop one of this machine's nodes cleanly, and start it with the options last given to 'up'.",
      "Drain a server first, or its shards are recovered as after a crash."
    },
    footer = "refloat machine restart d-server-1 --dir /data/refloat")
final class MachineRestartCommand extends MachineSubcommand {
  @Parameters(paramLabel = "NODE", description = "A name from 'refloat machine status'.")
  private String name;

  @Override
  protected void run() throws Exception {
    DeployedMachine machine = savedMachine();
    output().progress("restarting " + name);
    machine.restart(name);
    printNodes(machine);
  }
}
