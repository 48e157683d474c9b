package io.refloat.cli.machine;

import io.refloat.localcluster.DeployedMachine;
import io.refloat.localcluster.LocalCluster;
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
      LocalCluster.killStrays(dir);
      output().note("No machine has been set up in " + dir + ".");
    }
  }
}
