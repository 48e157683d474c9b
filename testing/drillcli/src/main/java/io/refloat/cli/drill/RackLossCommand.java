package io.refloat.cli.drill;

import static java.util.Objects.requireNonNullElse;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Output;
import io.refloat.drill.Drill;
import io.refloat.drill.load.LoadSchema;
import io.refloat.drill.load.RowStyle;
import io.refloat.drill.load.Skew;
import io.refloat.drill.rackloss.Outside;
import io.refloat.drill.rackloss.RackLossDrill;
import io.refloat.drill.rackloss.RackLossDrill.Event;
import io.refloat.drill.rackloss.RackLossFigures;
import io.refloat.drill.rackloss.RackLossPlan;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossPlan.Extent;
import io.refloat.drill.rackloss.RackLossPlan.Fault;
import io.refloat.drill.rackloss.RackLossPlan.Log;
import io.refloat.drill.rackloss.RackLossPlan.Loss;
import io.refloat.drill.rackloss.RackLossPlan.Rate;
import io.refloat.drill.rackloss.RackLossPlan.Timing;
import io.refloat.drill.rackloss.RackLossResult;
import io.refloat.drill.rackloss.TimeTable;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.NodeOptions.Reader;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.StorageKind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rack-loss",
    description = "Lose a rack under live traffic, measure the blackout, and check every write.",
    footer = {
      "refloat drill rack-loss --shape small --with-leaders --json",
      "refloat drill rack-loss --shape zones --fault cut --rows metrics --clients 400 --losses 3",
      "refloat drill rack-loss --lose server --fault kill",
      "refloat drill rack-loss --load-percent 70 --repair --observe 30s",
      "refloat drill rack-loss --fault outside --cluster c1:7300,c2:7300 --shape full --servers 120"
          + " \\%n    --lose-rack r15 --members a:7500,b:7500 --member 0 --seed 1"
    })
final class RackLossCommand extends MeasuringSubcommand {
  @Mixin private final ClientsOption clients = new ClientsOption();
  @Mixin private final MemberOptions members = new MemberOptions();
  @Mixin private final OutsideOptions outside = new OutsideOptions();

  @Option(
      names = "--log-mb",
      paramLabel = "N",
      description = "The unflushed log of each lost server. Default: the shape's.")
  private @Nullable Integer logMb;

  @Option(
      names = "--data-mb",
      paramLabel = "N",
      description = "What each server has in files before the log is built. Default: 0.")
  private int dataMb;

  /**
   * Off by default. It saves most of the time that --data-mb takes. It is off because the catalog
   * and the coordinator then have fewer files, and bystanders read none. Turn it on to study heirs.
   * See journal/decisions/data-at-rest.md.
   */
  @Option(names = "--data-only-on-lost", description = "Only the servers to be lost get --data-mb.")
  private boolean dataOnlyOnLost;

  @Option(
      names = "--max-age",
      paramLabel = "TIME",
      description =
          "The table's limit on age, or 0 for none. Some cells are dated so as to expire during the"
              + " drill; a limit under a day applies to those alone. Default: 7d.")
  private Duration maxAge = LoadSchema.KEPT_FOR_A_WEEK.maxAge();

  @Option(
      names = "--rows",
      paramLabel = "KIND",
      description = "plain, or metrics: each new row has twenty cells of 8 bytes. Default: plain.")
  private RowStyle rows = RowStyle.PLAIN;

  @Option(
      names = "--losses",
      paramLabel = "N",
      description = "Lose the same nodes N times, with their shards and a new log. Default: 1.")
  private int losses = 1;

  @Option(
      names = "--skew",
      paramLabel = "HOW",
      description = "Of a log over its shards: zipf or log_normal. Default: zipf for small only.")
  private @Nullable Skew skew;

  @Option(
      names = "--hot-shard-percent",
      paramLabel = "N",
      description = "Put this much of each lost server's log into one shard.")
  private @Nullable Integer hotShardPercent;

  @Option(
      names = "--writes-per-s",
      paramLabel = "N",
      description = "The live load. Default: the shape's.")
  private @Nullable Integer writesPerSecond;

  @Option(
      names = "--load-percent",
      paramLabel = "N",
      description =
          "First run 'drill capacity', and take this much of its result as the live load.")
  private @Nullable Integer loadPercent;

  @Option(names = "--lose", paramLabel = "WHAT", description = "rack or server. Default: rack.")
  private Extent extent = Extent.RACK;

  @Option(
      names = "--fault",
      paramLabel = "HOW",
      description =
          "silent (stopped), kill, cut (packets are dropped; needs Linux and gcc) or outside."
              + " Default: silent.")
  private Fault fault = Fault.SILENT;

  /**
   * Off by default. It adds a takeover to the blackout, and gains no speed. It is off because most
   * racks hold no active coordinator. Turn it on to time the worse case. See
   * journal/decisions/recovery-baseline.md.
   */
  @Option(names = "--with-coordinator", description = "The rack holds the active coordinator.")
  private boolean withCoordinator;

  /**
   * Off by default. It adds an election and a takeover to the blackout. It is off because few racks
   * hold both leaders. Turn it on to time the worst rack to lose. See
   * journal/decisions/drill-real-tables.md.
   */
  @Option(
      names = "--with-leaders",
      description = "The rack holds the active coordinator and the catalog's leader.")
  private boolean withLeaders;

  /**
   * Off by default. It measures the blackout as eca08f7b and earlier builds did. It is off because
   * the probe then also waits among the load's requests. Turn it on to compare with such a build.
   * See journal/decisions/drill-cheap-probe.md.
   */
  @Option(
      names = "--shared-probe",
      description = "Send the probe through the load's clients, and not through one of its own.")
  private boolean sharedProbe;

  /**
   * Off by default. It shows that a standby finishes a recovery that has begun; the journal has no
   * figure for it. It is off because it is a second fault. Turn it on after a change to recovery or
   * takeover. See journal/decisions/procedure-takeover.md.
   */
  @Option(
      names = "--kill-coordinator",
      description = "Kill the active coordinator as soon as it has begun the recovery.")
  private boolean killCoordinator;

  /**
   * Off by default. It times the worst case, in which whole logs must be split: 7.7 s for 4.5 GB.
   * It is off because servers split ahead as shipped. Turn it on after a change to splitting or
   * replay. See journal/decisions/recovery-unsplit.md.
   */
  @Option(names = "--unsplit", description = "Nothing is split ahead of the fault.")
  private boolean unsplit;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Of live load before the fault. Default: 10s, and 4s for tiny.")
  private @Nullable Duration warmUp;

  @Option(
      names = "--observe",
      paramLabel = "TIME",
      description = "Of live load after the blackout. Default: 15s, and 4s for tiny.")
  private @Nullable Duration observe;

  /**
   * Off by default. It lets repair compete with the recovery: 41 segments had their copies again 7
   * s after the fault. It is off because, as shipped, repair waits a minute for a node to return.
   * Turn it on to see what repair costs clients. See
   * journal/decisions/client-bystanders-and-backlog.md.
   */
  @Option(
      names = "--repair",
      description = "Replace a dead file node's copies after a second, and not after a minute.")
  private boolean repair;

  @Override
  protected Drill drill() {
    if (storage() == StorageKind.HDFS && (withLeaders || fault == Fault.CUT)) {
      throw new CommandFailure(
          "--with-leaders and --fault cut need the file service; omit --storage");
    }
    var loss = new Loss(extent, fault, coordinatorFate(), losses);
    var plan =
        new RackLossPlan(
            shape(),
            new LoadSchema(maxAge, rows),
            new RackLossPlan.Data(dataMb, dataOnlyOnLost),
            log(),
            loss,
            rate(),
            clients.get(),
            sharedProbe,
            timing(),
            options());
    Optional<Outside> given =
        outside.get(fault == Fault.OUTSIDE, members.remote(givenAddresses(), shape(), scratch()));
    return new RackLossDrill(plan, given, this::tell);
  }

  /**
   * On machines that are paid for, the figures should not depend on the check's being waited out.
   */
  private void tell(Event event) {
    if (fault != Fault.OUTSIDE) {
      return;
    }
    switch (event) {
      case Event.Recovered recovered -> output().note("TIMES " + Output.toJson(recovered));
      case Event.Observed(int loss, RackLossFigures figures) -> {
        output().note("LOSS " + Output.toJson(figures));
        output().note(TimeTable.of(loss, List.of(figures)));
      }
      case Event.Measured(RackLossResult figures) -> {
        output().note("FIGURES " + Output.toJson(figures));
        output().note(TimeTable.of(1, figures.losses()));
      }
      case Event.ClusterUp _, Event.RackLost _, Event.CoordinatorKilled _, Event.ShardsBack _ -> {}
    }
  }

  private Log log() {
    Log usual = Log.of(shape());
    return new Log(
        requireNonNullElse(logMb, usual.mb()),
        requireNonNullElse(skew, usual.skew()),
        Optional.ofNullable(hotShardPercent),
        unsplit);
  }

  private Rate rate() {
    if (loadPercent == null) {
      return writesPerSecond == null ? new Rate.OfTheShape() : new Rate.Fixed(writesPerSecond);
    }
    if (writesPerSecond != null) {
      throw new CommandFailure("give either --writes-per-s or --load-percent");
    }
    requireOwnCluster("--load-percent");
    return new Rate.OfCapacity(loadPercent);
  }

  private Timing timing() {
    Timing usual = Timing.of(shape());
    return new Timing(
        requireNonNullElse(warmUp, usual.warmUp()), requireNonNullElse(observe, usual.observe()));
  }

  private NodeOptions options() {
    if (!repair) {
      return nodeOptions();
    }
    requireOwnCluster("--repair");
    if (storage() == StorageKind.HDFS) {
      throw new CommandFailure("--repair is a setting of the file service; omit --storage");
    }
    return nodeOptions().with(Role.CATALOG, Reader.COMMAND, List.of("--replace-after=1s"));
  }

  private CoordinatorFate coordinatorFate() {
    if (fault == Fault.OUTSIDE) {
      if (withCoordinator || withLeaders || killCoordinator || extent != Extent.RACK) {
        throw new CommandFailure(
            "with --fault outside you take nodes away yourself, and the result shows which"
                + " coordinators were active; omit --lose, --with-coordinator,"
                + " --with-leaders and --kill-coordinator");
      }
      return CoordinatorFate.NOT_KNOWN;
    }
    if ((withCoordinator || withLeaders) && killCoordinator) {
      throw new CommandFailure(
          "--kill-coordinator cannot go with --with-coordinator or --with-leaders");
    }
    if (withLeaders) {
      return CoordinatorFate.LOST_WITH_THE_CATALOG_LEADER;
    }
    if (withCoordinator) {
      return CoordinatorFate.LOST_WITH_THE_RACK;
    }
    return killCoordinator ? CoordinatorFate.KILLED_IN_MID_RECOVERY : CoordinatorFate.SPARED;
  }
}
