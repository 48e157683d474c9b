package io.refloat.cli.drill;

import static java.util.Objects.requireNonNullElse;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Output;
import io.refloat.drill.Drill;
import io.refloat.drill.load.Skew;
import io.refloat.drill.rackloss.Outside;
import io.refloat.drill.rackloss.RackLossDrill;
import io.refloat.drill.rackloss.RackLossDrill.Event;
import io.refloat.drill.rackloss.RackLossPlan;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossPlan.Extent;
import io.refloat.drill.rackloss.RackLossPlan.Fault;
import io.refloat.drill.rackloss.RackLossPlan.Log;
import io.refloat.drill.rackloss.RackLossPlan.Loss;
import io.refloat.drill.rackloss.RackLossPlan.Rate;
import io.refloat.drill.rackloss.RackLossPlan.Timing;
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
      "refloat drill rack-loss --shape small --with-coordinator --json",
      "refloat drill rack-loss --lose server --fault kill",
      "refloat drill rack-loss --load-percent 70 --repair --observe 30s",
      "refloat drill rack-loss --fault outside --cluster c1:7300,c2:7300 --shape full --servers 120"
          + " --lose-rack r15 --members a:7500,b:7500 --member 0 --seed 1"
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
      description = "silent, kill or outside. Default: silent.")
  private Fault fault = Fault.SILENT;

  /**
   * Off by default. It adds a takeover to the blackout, and gains no speed. It is off because most
   * racks hold no active coordinator. Turn it on to time the worse case. See
   * journal/recovery-baseline.md.
   */
  @Option(names = "--with-coordinator", description = "The rack holds the active coordinator.")
  private boolean withCoordinator;

  /**
   * Off by default. It shows that a standby finishes a recovery that has begun; the journal has no
   * figure for it. It is off because it is a second fault. Turn it on after a change to recovery or
   * takeover. See journal/procedure-takeover.md.
   */
  @Option(
      names = "--kill-coordinator",
      description = "Kill the active coordinator as soon as it has begun the recovery.")
  private boolean killCoordinator;

  /**
   * Off by default. It times the worst case, in which whole logs must be split: 7.7 s for 4.5 GB.
   * It is off because servers split ahead as shipped. Turn it on after a change to splitting or
   * replay. See journal/recovery-unsplit.md.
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
   * Turn it on to see what repair costs clients. See journal/client-bystanders-and-backlog.md.
   */
  @Option(
      names = "--repair",
      description = "Replace a dead file node's copies after a second, and not after a minute.")
  private boolean repair;

  @Override
  protected Drill drill() {
    var loss = new Loss(extent, fault, coordinatorFate());
    var plan =
        new RackLossPlan(shape(), dataMb, log(), loss, rate(), clients.get(), timing(), options());
    Optional<Outside> given =
        outside.get(fault == Fault.OUTSIDE, members.remote(givenAddresses(), shape(), scratch()));
    return new RackLossDrill(plan, given, this::tell);
  }

  /**
   * On machines that are paid for, the figures should not depend on the check's being waited out.
   */
  private void tell(Event event) {
    if (fault == Fault.OUTSIDE && event instanceof Event.Measured measured) {
      output().note("FIGURES " + Output.toJson(measured.figures()));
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
      if (withCoordinator || killCoordinator || extent != Extent.RACK) {
        throw new CommandFailure(
            "with --fault outside you take nodes away yourself, and the result shows which"
                + " coordinators were active; omit --lose, --with-coordinator and"
                + " --kill-coordinator");
      }
      return CoordinatorFate.NOT_KNOWN;
    }
    if (withCoordinator && killCoordinator) {
      throw new CommandFailure("give either --with-coordinator or --kill-coordinator");
    }
    if (withCoordinator) {
      return CoordinatorFate.LOST_WITH_THE_RACK;
    }
    return killCoordinator ? CoordinatorFate.KILLED_IN_MID_RECOVERY : CoordinatorFate.SPARED;
  }
}
