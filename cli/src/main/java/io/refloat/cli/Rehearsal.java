package io.refloat.cli;

import io.refloat.cli.frame.Logging;
import io.refloat.cli.frame.Output;
import io.refloat.environment.Environment;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A short life of a whole cluster inside one JVM. Each build runs it once, so that the JVM can
 * record the classes that commands and nodes need, and keep them ready in its start-up cache.
 */
final class Rehearsal {
  private static final Duration LONGEST = Duration.ofMinutes(1);

  private static final List<String> COMMANDS =
      List.of(
          "table create t --family f --shards 2",
          "put t 10 f:q value",
          "increment t 20 f:n 1",
          "shard split t 18",
          "get t 10",
          "scan t --tsv",
          "shard list t --json",
          "op list",
          "status --json",
          "--help");

  private Rehearsal() {}

  /** Takes a folder, which the caller deletes afterwards. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Environment environment = Environment.system();
    environment.after(LONGEST, () -> Runtime.getRuntime().halt(1));
    Logging.forCommand();
    LocalCluster cluster =
        LocalCluster.openOrCreate(Path.of(arguments[0]), new ClusterShape(3, 1, 3, 1));
    for (Node node : cluster.layout().nodes()) {
      environment.startDedicated(node.name(), () -> execute(cluster, cluster.commandOf(node)));
    }
    for (String command : COMMANDS) {
      execute(cluster, List.of(command.split(" ", -1)));
    }
    Runtime.getRuntime().halt(0);
  }

  private static void execute(LocalCluster cluster, List<String> command) {
    var words = new ArrayList<>(command);
    words.add("--cluster=" + cluster.folder());
    Main.commands(Output.standard()).execute(words.toArray(String[]::new));
  }
}
