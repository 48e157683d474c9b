package io.refloat.cli.catalog;

import io.refloat.cli.frame.ByteSizes;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TextTable;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.catalog.client.NodeStates;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodeUsage;
import io.refloat.protocol.files.Retirement;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat file-node}. */
@Command(
    name = "file-node",
    description = "See how full the file nodes are, or take some out of service.",
    footer = "refloat file-node list",
    subcommands = {FileNodesCommand.Listing.class, FileNodesCommand.Retire.class})
public final class FileNodesCommand {
  @Command(
      name = "list",
      description = "Show each file node's state, and what it holds.",
      footer = "refloat file-node list --catalog a:7100,b:7100,c:7100")
  static final class Listing extends CatalogSubcommand {
    @Override
    void run(CatalogClient catalog) {
      List<Row> rows = Row.allIn(catalog.status(PATIENCE));
      output().result(rows, () -> Row.table(rows));
    }
  }

  @Command(
      name = "retire",
      description = {
        "Move every copy off some file nodes, and wait until they are safe to switch off.",
        "The work goes on if this command is stopped, or the catalog restarts. Give it again to"
            + " watch. A node that is dead for good should be retired too."
      },
      footer = {"refloat file-node retire f7 f8", "refloat file-node retire f7 --cancel"})
  static final class Retire extends CatalogSubcommand {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "The name of a file node.")
    private List<String> names;

    @Option(
        names = "--cancel",
        description = "Put them back in service, even if they have retired.")
    private boolean cancel;

    @Option(names = "--no-wait", description = "Return once it has begun.")
    private boolean noWait;

    @Override
    void run(CatalogClient catalog) throws InterruptedException {
      catalog.retire(names, cancel, PATIENCE);
      List<Row> rows = rowsIn(catalog.status(PATIENCE));
      while (!cancel && !noWait && !areSafe(rows)) {
        Thread.sleep(LOOK_EVERY);
        try {
          rows = watch(catalog.status(PATIENCE));
        } catch (StorageException e) {
          output().progress("waiting for the catalog: " + e.getMessage());
        }
      }
      List<Row> last = rows;
      String verdict =
          areSafe(last) ? "Safe to switch off." : "Keep them running until they show as retired.";
      output().result(last, () -> Row.table(last) + (cancel ? "" : "\n\n" + verdict));
    }

    private List<Row> watch(CatalogStatus status) {
      for (NodeInfo node : status.getFileNodesList()) {
        if (names.contains(node.getName()) && node.getRetirement() == Retirement.IN_SERVICE) {
          throw new CommandFailure("the retirement of " + node.getName() + " was cancelled");
        }
      }
      List<Row> rows = rowsIn(status);
      output()
          .progress(
              "%d copies (%s) are left, and %s a second are being made"
                  .formatted(
                      rows.stream().mapToLong(Row::copies).sum(),
                      ByteSizes.format(rows.stream().mapToLong(Row::bytes).sum()),
                      ByteSizes.format(status.getRepair().getBytesPerSecond())));
      return rows;
    }

    private List<Row> rowsIn(CatalogStatus status) {
      return Row.allIn(status).stream().filter(row -> names.contains(row.name())).toList();
    }

    private static boolean areSafe(List<Row> rows) {
      return rows.stream().allMatch(Row::safeToSwitchOff);
    }
  }

  private record Row(
      String name,
      String rack,
      String state,
      long copies,
      long bytes,
      long diskBytes,
      boolean safeToSwitchOff) {
    static List<Row> allIn(CatalogStatus status) {
      return IntStream.range(0, status.getFileNodesCount())
          .mapToObj(i -> of(status.getFileNodes(i), status.getUsage(i)))
          .toList();
    }

    static Row of(NodeInfo node, NodeUsage usage) {
      return new Row(
          node.getName(),
          node.getRack(),
          NodeStates.of(node),
          usage.getCopies(),
          usage.getBytes(),
          node.getDiskBytes(),
          node.getRetirement() == Retirement.RETIRED && usage.getCopies() == 0);
    }

    static String table(List<Row> rows) {
      var table = new TextTable("NODE", "RACK", "STATE", "COPIES", "SIZE", "DISK");
      for (Row row : rows) {
        String disk = ByteSizes.format(row.diskBytes);
        table.row(row.name, row.rack, row.state, row.copies, ByteSizes.format(row.bytes), disk);
      }
      return table.toString();
    }
  }
}
