package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.NodeOptions.Reader;
import io.refloat.drill.stage.Shape;
import io.refloat.localcluster.Role;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A drill by which designs and settings are compared, and which therefore passes options on. */
abstract class MeasuringSubcommand extends DrillSubcommand {
  @Mixin private final ShapeOption shape = new ShapeOption(Shape.SMALL);

  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "For every 'run server', as in --server-option=--lease-ms=100. Repeatable.")
  private List<String> server = new ArrayList<>();

  @Option(
      names = "--coordinator-option",
      paramLabel = "OPTION",
      description = "The same for every coordinator.")
  private List<String> coordinator = new ArrayList<>();

  @Option(
      names = "--file-node-option",
      paramLabel = "OPTION",
      description = "The same for every file node.")
  private List<String> fileNode = new ArrayList<>();

  @Option(
      names = "--catalog-option",
      paramLabel = "OPTION",
      description = "The same for every member of the catalog.")
  private List<String> catalog = new ArrayList<>();

  @Option(
      names = "--server-jvm-option",
      paramLabel = "OPTION",
      description = "For the JVM of every server, as in --server-jvm-option=-Xmx6g. Repeatable.")
  private List<String> serverJvm = new ArrayList<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "The same for the JVM of every node.")
  private List<String> jvm = new ArrayList<>();

  final Shape shape() {
    return shape.get();
  }

  final NodeOptions nodeOptions() {
    NodeOptions options = NodeOptions.NONE;
    for (Role role : Role.values()) {
      options = options.with(role, Reader.JVM, jvm);
    }
    options =
        options
            .with(Role.SERVER, Reader.JVM, serverJvm)
            .with(Role.SERVER, Reader.COMMAND, server)
            .with(Role.COORDINATOR, Reader.COMMAND, coordinator)
            .with(Role.FILE_NODE, Reader.COMMAND, fileNode)
            .with(Role.CATALOG, Reader.COMMAND, catalog);
    if (!options.all().isEmpty()) {
      requireOwnCluster("an option for the nodes");
    }
    return options;
  }

  /** Nodes that are running already would go on as they were, and the result would mislead. */
  final void requireOwnCluster(String what) {
    if (clusterIsOnCommandLine()) {
      throw new CommandFailure(what + " needs a cluster that the drill starts; omit --cluster");
    }
  }
}
