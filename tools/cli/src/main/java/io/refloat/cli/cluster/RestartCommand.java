package io.refloat.cli.cluster;

import io.refloat.cli.frame.Subcommand;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "restart",
    description = "Stop a node of the local cluster cleanly, and start it again.",
    footer = "refloat cluster restart server-2")
final class RestartCommand extends Subcommand {
  @Parameters(paramLabel = "NODE", description = "A name from 'refloat status'.")
  private String name;

  @Override
  protected void run() throws Exception {
    LocalCluster local = LocalCluster.open(cluster().folder());
    Node node = local.layout().node(name);
    output().progress("stopping " + name);
    local.stop(List.of(node));
    StartCommand.start(node, local, output());
  }
}
