package io.refloat.cli.cluster;

import io.refloat.cli.frame.Strays;
import io.refloat.cli.frame.Subcommand;
import io.refloat.localcluster.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "down",
    description = "Stop every node of the local cluster. Its data stays in its folder.",
    footer = "refloat cluster down")
final class DownCommand extends Subcommand {
  @Override
  protected void run() throws Exception {
    Path folder = cluster().folder();
    if (!LocalCluster.exists(folder)) {
      Strays.kill(folder, "There is no cluster in " + folder.toAbsolutePath() + ".", output());
      return;
    }
    LocalCluster local = LocalCluster.open(folder);
    output().progress("stopping " + local.layout().nodes().size() + " nodes");
    local.down();
    output()
        .result(
            Map.of("folder", local.folder().toString()),
            () -> "The cluster is down. Its data is in " + local.folder() + ".");
  }
}
