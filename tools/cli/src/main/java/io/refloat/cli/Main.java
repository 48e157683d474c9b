package io.refloat.cli;

import io.refloat.cli.catalog.CatalogGroupCommand;
import io.refloat.cli.catalog.FileNodesCommand;
import io.refloat.cli.catalog.RepairCommand;
import io.refloat.cli.certs.CertsCommand;
import io.refloat.cli.cluster.CheckCommand;
import io.refloat.cli.cluster.ClusterCommand;
import io.refloat.cli.cluster.StatusCommand;
import io.refloat.cli.cluster.TopCommand;
import io.refloat.cli.data.AppendCommand;
import io.refloat.cli.data.DeleteCommand;
import io.refloat.cli.data.GetCommand;
import io.refloat.cli.data.ImportCommand;
import io.refloat.cli.data.IncrementCommand;
import io.refloat.cli.data.PutCommand;
import io.refloat.cli.data.ScanCommand;
import io.refloat.cli.frame.CommandProvider;
import io.refloat.cli.frame.Commands;
import io.refloat.cli.frame.Logging;
import io.refloat.cli.frame.Output;
import io.refloat.cli.frame.Version;
import io.refloat.cli.machine.MachineCommand;
import io.refloat.cli.operations.AutoCommand;
import io.refloat.cli.operations.BackupCommand;
import io.refloat.cli.operations.DrainCommand;
import io.refloat.cli.operations.LostCommand;
import io.refloat.cli.operations.OpCommand;
import io.refloat.cli.operations.ShardCommand;
import io.refloat.cli.operations.SnapshotCommand;
import io.refloat.cli.operations.TableCommand;
import io.refloat.cli.operations.UpgradeCommand;
import io.refloat.cli.run.RunCommand;
import io.refloat.cli.tenants.AccessCommand;
import io.refloat.cli.tenants.GrantCommand;
import io.refloat.cli.tenants.LimitCommand;
import io.refloat.cli.tenants.RevokeCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The root of all commands. */
@Command(
    name = "refloat",
    description = "A wide-column store that brings a lost rack's shards back.",
    versionProvider = Version.class,
    footer = "refloat cluster up")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          ClusterCommand.class,
          MachineCommand.class,
          StatusCommand.class,
          TopCommand.class,
          CheckCommand.class,
          LostCommand.class,
          TableCommand.class,
          SnapshotCommand.class,
          PutCommand.class,
          GetCommand.class,
          DeleteCommand.class,
          IncrementCommand.class,
          AppendCommand.class,
          ImportCommand.class,
          ScanCommand.class,
          ShardCommand.class,
          DrainCommand.class,
          AutoCommand.class,
          LimitCommand.class,
          OpCommand.class,
          BackupCommand.class,
          UpgradeCommand.class,
          CatalogGroupCommand.class,
          RepairCommand.class,
          FileNodesCommand.class,
          CertsCommand.class,
          GrantCommand.class,
          RevokeCommand.class,
          AccessCommand.class,
          RunCommand.class,
          CompletionCommand.class);

  @Option(
      names = "--version",
      versionHelp = true,
      order = 1004,
      description = "Show the version and the commit.")
  boolean version;

  public static void main(String[] arguments) {
    // Numbers go into names, patterns and output that programs read, here and in libraries.
    Locale.setDefault(Locale.ROOT);
    Logging.forCommand();
    System.exit(commands(Output.standard()).execute(arguments));
  }

  static Commands commands(Output output) {
    var all = new ArrayList<>(COMMANDS);
    ServiceLoader.load(CommandProvider.class).forEach(it -> all.addAll(it.commands()));
    return new Commands(new Main(), all, output);
  }
}
