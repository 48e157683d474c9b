package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.Drill;
import io.refloat.drill.failover.FailoverCase;
import io.refloat.drill.failover.FailoverDrill;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "failover",
    description = {
      "Hold each fault on each role under load. No request may wait over 10 s, and no healthy"
          + " server may be evicted.",
      "A case takes about 45 s, two cores and 3 GiB. It needs Linux and gcc."
    },
    footer = "refloat drill failover --only server/pause,catalog-leader")
final class FailoverCommand extends DrillSubcommand {
  private static final int CORES_FOR_A_CASE = 4;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "CASE",
      description =
          "A role (server, most-servers, coordinator, standby, every-standby, catalog-leader,"
              + " file-node, rack), a fault (such as pause or cut-from-catalog), or ROLE/FAULT."
              + " Default: every case.")
  private List<String> only = List.of();

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Deal the cases out into this many parts, for as many machines. Default: 1.")
  private int parts = 1;

  @Option(names = "--part", paramLabel = "N", description = "The part to run. Default: 1.")
  private int part = 1;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description = "How many cases run side by side. Default: one for every four cores.")
  private int atOnce = Math.max(Runtime.getRuntime().availableProcessors() / CORES_FOR_A_CASE, 1);

  @Option(
      names = "--hold",
      paramLabel = "TIME",
      description =
          "For how long new requests meet each fault. It stays until they are answered, or late."
              + " Default: 20s.")
  private Duration hold = Duration.ofSeconds(20);

  @Override
  protected Drill drill() {
    if (part < 1 || part > parts) {
      throw new CommandFailure("--part goes from 1 to the number of --parts");
    }
    List<FailoverCase> chosen = only.isEmpty() ? FailoverCase.all() : FailoverCase.named(only);
    return new FailoverDrill(
        IntStream.range(0, chosen.size())
            .filter(index -> index % parts == part - 1)
            .mapToObj(chosen::get)
            .toList(),
        hold,
        atOnce);
  }
}
