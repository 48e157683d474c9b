package io.refloat.cli.cluster;

import io.refloat.cli.frame.Output;
import io.refloat.cli.frame.Subcommand;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "start",
    description = "Start a node of the local cluster if it is dead, or resume it if it is paused.",
    footer = "refloat cluster start server-2")
final class StartCommand extends Subcommand {
  @Parameters(paramLabel = "NODE", description = "A name from 'refloat status'.")
  private String name;

  @Override
  protected void run() throws Exception {
    LocalCluster local = LocalCluster.open(cluster().folder());
    start(local.layout().node(name), local, output());
  }

  static void start(Node node, LocalCluster local, Output output)
      throws IOException, InterruptedException {
    String name = node.name();
    output.progress("starting " + name);
    local.start(List.of(node));
    long pid = local.process(node).orElseThrow().pid();
    output.result(new Started(name, pid), () -> name + " is running, as process " + pid + ".");
  }

  private record Started(String name, long pid) {}
}
