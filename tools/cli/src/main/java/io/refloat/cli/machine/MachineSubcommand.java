package io.refloat.cli.machine;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Subcommand;
import io.refloat.cli.frame.TextTable;
import io.refloat.localcluster.DeployedMachine;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.OsProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command on the nodes that live in one folder of this machine. */
abstract class MachineSubcommand extends Subcommand {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The folder for this machine's data, logs and settings.")
  Path dir;

  final DeployedMachine savedMachine() {
    return DeployedMachine.open(dir)
        .orElseThrow(
            () ->
                new CommandFailure(
                    "no machine has been set up in " + dir + "; see 'refloat machine up --help'"));
  }

  final void printNodes(DeployedMachine machine) {
    List<Row> rows = machine.nodes().stream().map(node -> Row.of(machine, node)).toList();
    var table = new TextTable("NAME", "STATE", "PID", "ADDRESS", "LOG");
    rows.forEach(row -> table.row(row.name(), row.state(), row.pid(), row.address(), row.log()));
    output().result(rows, table::toString);
  }

  private record Row(
      String name, String role, String state, @Nullable Long pid, String address, String log) {
    static Row of(DeployedMachine machine, Node node) {
      Optional<OsProcess> process = machine.process(node);
      return new Row(
          node.name(),
          node.role().label(),
          process.map(it -> it.isPaused() ? "paused" : "running").orElse("dead"),
          process.map(OsProcess::pid).orElse(null),
          node.address().toString(),
          machine.log(node).toString());
    }
  }
}
