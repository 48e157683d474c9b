package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.chaos.ChaosDrill;
import io.refloat.drill.chaos.Extra;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "chaos",
    description = {
      "Hit every role and whole racks with overlapping faults of every kind, under load.",
      "Faults of links, clocks and power, and slow and full disks, need Linux and gcc. The result"
          + " lists any kind that this machine does not allow."
    },
    footer = "refloat drill chaos --minutes 20")
final class ChaosCommand extends DrillSubcommand {
  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "For how long faults keep coming. Default: 5.")
  private double minutes = 5;

  /**
   * Off by default. It holds the gateway to the same promises; how many more bugs that finds was
   * not measured. It is off because the plain run checks our own client. Turn it on after a change
   * to the gateway, and before a release. See journal/decisions/gateway-bounds.md.
   */
  @Option(
      names = "--gateway",
      description = "Send the recorded load through two Bigtable gateways, which no fault hits.")
  private boolean gateway;

  /**
   * Off by default. It puts the cluster's own moves, splits and merges among the faults; how many
   * more bugs that finds was not measured. It is off so that the plain run keeps the load of
   * earlier ones, and because three runs of eight failed with it on two cores. Turn it on wherever
   * there are more cores. See journal/decisions/starved-restart.md.
   */
  @Option(
      names = "--eager-balancer",
      description = "Have the cluster itself move, split and merge shards all the time.")
  private boolean eagerBalancer;

  @Option(names = "--racks", paramLabel = "N", description = "Each has one file node. Default: 5.")
  private int racks = 5;

  /**
   * Off by default. It gains a third of all nodes failing at once, in every way that a rack can. It
   * is off because it needs five more processes, and so that a seed means the run that it did
   * before. Turn it on before a release. See journal/decisions/chaos-extras.md.
   */
  @Option(
      names = "--zones",
      description =
          "Deal the racks out over three zones, with nine catalog members, and hit whole zones too.")
  private boolean zones;

  /**
   * Off by default. It adds the requests and faults behind bugs that plain chaos missed; the
   * journal lists which kind catches which. It is off because it takes minutes longer, and so that
   * a seed means the run that it did before. Turn it on before a release. See
   * journal/decisions/chaos-extras.md.
   */
  @Option(
      names = "--extras",
      arity = "0..1",
      split = ",",
      paramLabel = "KIND",
      description =
          "Add these requests and faults, or with none named all of them:"
              + " ${COMPLETION-CANDIDATES}. The drill then takes longer.")
  private @Nullable List<Extra> extras;

  @Override
  protected Drill drill() {
    return new ChaosDrill(
        Duration.ofMillis(Math.round(minutes * 60_000)),
        gateway ? 2 : 0,
        eagerBalancer,
        racks,
        zones,
        chosenExtras());
  }

  private Set<Extra> chosenExtras() {
    if (extras == null) {
      return Set.of();
    }
    return extras.isEmpty() ? EnumSet.allOf(Extra.class) : EnumSet.copyOf(extras);
  }
}
