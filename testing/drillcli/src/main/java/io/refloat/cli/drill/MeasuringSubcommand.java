package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.PassedOptions;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.NodeOptions.Reader;
import io.refloat.drill.stage.Shape;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.StorageKind;
import picocli.CommandLine.Mixin;

/** A drill by which designs and settings are compared, and which therefore passes options on. */
abstract class MeasuringSubcommand extends DrillSubcommand {
  @Mixin private final ShapeOption shape;
  @Mixin private final StorageChoice storage = new StorageChoice();
  @Mixin private final PassedOptions passed = new PassedOptions();

  MeasuringSubcommand() {
    this(Shape.SMALL);
  }

  MeasuringSubcommand(Shape usual) {
    shape = new ShapeOption(usual);
  }

  final Shape shape() {
    return shape.get();
  }

  final NodeOptions nodeOptions() {
    NodeOptions options = NodeOptions.NONE;
    for (Role role : Role.values()) {
      options =
          options
              .with(role, Reader.JVM, passed.jvmOptions(role))
              .with(role, Reader.COMMAND, passed.arguments(role));
    }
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

  @Override
  final StorageKind storage() {
    return storage.kind;
  }
}
