package io.refloat.cli.machine;

import io.refloat.cli.frame.Strays;
import io.refloat.localcluster.DeployedMachine;
import java.util.Optional;
import picocli.CommandLine.Command;

@Command(
    name = "down",
    description = "Stop this machine's nodes, keeping their data. Other servers take their shards.",
    footer = "refloat machine down --dir /data/refloat")
final class MachineDownCommand extends MachineSubcommand {
  @Override
  protected void run() throws Exception {
    Optional<DeployedMachine> machine = DeployedMachine.open(dir);
    if (machine.isPresent()) {
      machine.get().down();
      printNodes(machine.get());
    } else {
      Strays.kill(dir, "No machine has been set up in " + dir + ".", output());
    }
  }
}
