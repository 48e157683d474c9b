package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.fleet.FleetDrill;
import io.refloat.drill.fleet.FleetPlan;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "fleet",
    description = {
      "Put real coordinators and a real catalog under a very large cluster: lose a rack, split, merge and move shards, freeze the active coordinator, and restart every server at once.",
      "The servers are stand-ins that hold no data, so the writes that are counted and checked are operations. The file nodes keep real logs but only the ids of the shards' files.",
      "It takes about five minutes, 16 cores and 22 GiB."
    },
    footer = "refloat drill fleet --files-per-shard 8 --with-leaders --only-rack-loss --json")
final class FleetCommand extends DrillSubcommand {
  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "In 15 racks. Default: ${DEFAULT-VALUE}.")
  private int servers = Shape.FULL.servers();

  @Option(
      names = "--file-nodes",
      paramLabel = "N",
      description = "Each 300 take about a core. Default: as many as servers.")
  private Optional<Integer> fileNodes = Optional.empty();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Those beyond the default make further tables, of 2500 each. Default: ${DEFAULT-VALUE}.")
  private int shards = Shape.FULL.shards();

  @Option(
      names = "--files-per-shard",
      paramLabel = "N",
      description = "Of 64 MB each, with real entries in the catalog. Default: ${DEFAULT-VALUE}.")
  private int filesPerShard = 6;

  @Option(
      names = "--with-leaders",
      description = "The lost rack has the active coordinator and the catalog's leader.")
  private boolean withLeaders;

  @Option(
      names = "--rest",
      paramLabel = "TIME",
      description = "Wait this long before the rack is lost. Default: 15s.")
  private Duration rest = Duration.ofSeconds(15);

  @Option(
      names = "--repair",
      paramLabel = "TIME",
      description =
          "Repair the rack's files for this long, and lose a second rack meanwhile. Then have a new leader of the catalog survey all disks, and flush every shard. Default: none of that.")
  private Duration repair = Duration.ZERO;

  @Option(
      names = "--snapshots",
      paramLabel = "N",
      description =
          "Take so many snapshots of the largest table, whose files change between them. Default: none.")
  private int snapshots;

  @Option(
      names = "--backups",
      description =
          "At the end, back that table up twice and restore it, as files with no contents.")
  private boolean backups;

  @Option(
      names = "--followers",
      paramLabel = "N",
      description =
          "The clients. Each follows the largest table's map, and one other. Default: ${DEFAULT-VALUE}.")
  private int followers = 1_000;

  @Option(
      names = "--operate",
      paramLabel = "TIME",
      description = "Split, merge and move shards for at least this long. Default: 15s.")
  private Duration operate = Duration.ofSeconds(15);

  @Option(
      names = "--log-snapshots",
      paramLabel = "N",
      description =
          "And until the procedure log has had so many snapshots. Default: ${DEFAULT-VALUE}.")
  private int logSnapshots = 2;

  @Option(
      names = "--queued",
      paramLabel = "N",
      description = "Operations that wait for a lock while the rack is lost. Default: none.")
  private int queued;

  @Option(
      names = "--viewers",
      paramLabel = "N",
      description = "People who have the console open meanwhile. Not with --tls. Default: none.")
  private int viewers;

  @Option(
      names = "--only-rack-loss",
      description = "Leave out the operations, the takeover and the restart.")
  private boolean onlyRackLoss;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For each coordinator's JVM, as in --jvm-option=-Xmx8g. Repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  @Override
  protected Drill drill() {
    return new FleetDrill(
        new FleetPlan(
            servers,
            fileNodes.orElse(servers),
            shards,
            filesPerShard,
            followers,
            withLeaders,
            rest,
            repair,
            snapshots,
            backups,
            operate,
            logSnapshots,
            queued,
            viewers,
            onlyRackLoss,
            jvmOptions));
  }
}
