package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.Drill;
import io.refloat.drill.witness.WitnessDrill;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "witness",
    description = {
      "Record load and operations on a running cluster while you cause faults, and check the record.",
      "It makes tables of its own, and leaves them. Heal the faults before it ends."
    },
    footer = "refloat drill witness --cluster a:7300,b:7300 --for 10m")
final class WitnessCommand extends DrillSubcommand {
  @Option(names = "--for", paramLabel = "TIME", description = "Default: 5m.")
  private Duration length = Duration.ofMinutes(5);

  @Option(names = "--shards", paramLabel = "N", description = "Default: 200.")
  private int shards = 200;

  @Option(names = "--writes-per-s", paramLabel = "N", description = "Default: 3000.")
  private int writesPerSecond = 3_000;

  @Option(
      names = "--gateways",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Send the recorded load through these Bigtable gateways, in turn.")
  private List<Address> gateways = List.of();

  @Override
  protected Drill drill() {
    if (!clusterIsOnCommandLine()) {
      throw new CommandFailure("name the cluster with --cluster");
    }
    return new WitnessDrill(
        cluster().address().coordinators(), gateways, shards, writesPerSecond, length);
  }
}
