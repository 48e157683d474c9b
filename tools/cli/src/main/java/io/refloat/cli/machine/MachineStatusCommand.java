package io.refloat.cli.machine;

import picocli.CommandLine.Command;

@Command(
    name = "status",
    description = "List this machine's nodes and their processes. It asks no other machine.",
    footer = "refloat machine status --dir /data/refloat --json")
final class MachineStatusCommand extends MachineSubcommand {
  @Override
  protected void run() {
    printNodes(savedMachine());
  }
}
