package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.fleet.FleetDrill;
import io.refloat.drill.fleet.FleetPlan;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "fleet",
    description = {
      "Put real coordinators under a very large cluster: lose a rack, split, merge and move shards, freeze the active coordinator, and restart every server at once.",
      "The servers are stand-ins that hold no data, so the writes that are counted and checked are operations.",
      "It takes about two minutes and 16 GiB."
    },
    footer = "refloat drill fleet --servers 2000 --shards 1000000 --json")
final class FleetCommand extends DrillSubcommand {
  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "In 15 racks. Default: ${DEFAULT-VALUE}.")
  private int servers = Shape.FULL.servers();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Those beyond the default make further tables, of 2500 each. Default: ${DEFAULT-VALUE}.")
  private int shards = Shape.FULL.shards();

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
      names = "--snapshots",
      paramLabel = "N",
      description = "And until so many snapshots have been written. Default: ${DEFAULT-VALUE}.")
  private int snapshots = 2;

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

  @Option(names = "--only-rack-loss", description = "End once the rack has been lost.")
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
            shards,
            followers,
            operate,
            snapshots,
            queued,
            viewers,
            onlyRackLoss,
            jvmOptions));
  }
}
