package io.refloat.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.cli.frame.Logging;
import io.refloat.cli.frame.Output;
import io.refloat.cli.rehearsal.Rehearsal;
import io.refloat.cli.rehearsal.RehearsalSandbox;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A short life of a whole cluster inside one JVM. Each build runs it once, so that the JVM can
 * record the classes that commands and nodes need, with profiles of their methods, and keep them
 * ready in its start-up cache.
 */
final class AotTrainingRun {
  private static final Duration LONGEST = Duration.ofMinutes(3);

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
          "--help");

  private static final Tuning SNAPSHOTS =
      Tuning.DEFAULTS.withArguments(
          node -> node.role() == Role.CATALOG || node.role() == Role.COORDINATOR,
          "--snapshot-every=50");

  private AotTrainingRun() {}

  /** Takes a folder with certificates in {@code certs}, which the caller deletes afterwards. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Environment environment = Environment.system();
    environment.after(LONGEST, () -> Runtime.getRuntime().halt(1));
    Logging.forCommand();
    LocalCluster cluster =
        LocalCluster.openOrCreate(Path.of(arguments[0]), new ClusterShape(3, 1, 3, 1));
    cluster.tune(SNAPSHOTS);
    for (Node node : cluster.layout().nodes()) {
      String[] words = cluster.commandOf(node).toArray(String[]::new);
      environment.startDedicated(node.name(), () -> execute(words));
    }
    // By address, since a folder whose nodes have no processes of their own is taken to be down.
    String where = " --cluster=" + cluster.layout().coordinators().getFirst();
    COMMANDS.forEach(command -> execute((command + where).split(" ", -1)));
    execute("status", "--json", "--cluster=" + cluster.folder());
    var rehearsal =
        new RehearsalSandbox()
            .play(Rehearsal.Script.OF_A_COORDINATOR)
            .thenCompose(_ -> new RehearsalSandbox().playRackLosses());
    SealTraining.play(cluster.layout().catalog());
    RecoveryTraining.play(cluster.layout(), Path.of(arguments[0], "doomed"));
    RestartTraining.play(cluster.layout(), Path.of(arguments[0], "restarted"));
    shakeHands(TlsCredentials.read(Path.of(arguments[0], "certs", AccessRole.NODE.label())));
    rehearsal.exceptionally(_ -> 0).join(); // on a starved machine it may be cut short
    Runtime.getRuntime().halt(0);
  }

  private static void shakeHands(TlsCredentials credentials) {
    credentials.requireFitForNode();
    var routes =
        new Routes()
            .add(
                AdminGrpc.getLocateMethod(),
                _ -> completedFuture(LocateReply.getDefaultInstance()));
    try (var network = new GrpcNetwork(Optional.of(credentials), Metrics.NONE);
        var port = network.listen(new Address("127.0.0.1", 0), routes)) {
      network
          .call(
              port.address(),
              AdminGrpc.getLocateMethod(),
              LocateRequest.getDefaultInstance(),
              LONGEST)
          .join();
    }
  }

  private static void execute(String... arguments) {
    Main.commands(Output.standard()).execute(arguments);
  }
}
