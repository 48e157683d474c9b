package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.hostile.Attack;
import io.refloat.drill.hostile.HostileDrill;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "hostile",
    description =
        "Send extreme and invalid requests from many connections to nodes with small heaps. No"
            + " process may end, and a well-behaved client's answers must stay right.",
    footer = "refloat drill hostile --only large-reads,unread-replies --each 30s")
final class HostileCommand extends DrillSubcommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "ATTACK",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  private List<Attack> attacks = List.of(Attack.values());

  @Option(names = "--each", paramLabel = "TIME", description = "Of each attack. Default: 10s.")
  private Duration length = Duration.ofSeconds(10);

  @Option(names = "--attackers", paramLabel = "N", description = "At once. Default: 32.")
  private int attackers = 32;

  @Option(names = "--heap-mb", paramLabel = "N", description = "Of every node. Default: 256.")
  private int heapMb = 256;

  // Off by default because the gateway is an add-on, which a build need not have. Turn it on after
  // a
  // change to what every port shares, to cover that port too. See
  // journal/decisions/hostile-client.md.
  /**
   * Off by default. It sends noise at a gateway's ports too; how many more bugs that finds was not
   * measured. It is off because a cluster has no gateway unless it is asked for. Turn it on after a
   * change to the gateway, and before a release. See journal/decisions/hostile-client.md.
   */
  @Option(names = "--gateway", description = "Run a Bigtable gateway too, and attack its ports.")
  private boolean gateway;

  @Override
  protected Drill drill() {
    return new HostileDrill(attacks, length, attackers, heapMb, gateway ? 1 : 0);
  }
}
