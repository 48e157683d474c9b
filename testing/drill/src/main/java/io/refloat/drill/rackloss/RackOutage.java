package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.Skew;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.RackLossFigures.Setup;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossPlan.Extent;
import io.refloat.drill.rackloss.RackLossPlan.Fault;
import io.refloat.drill.rackloss.RackLossPlan.Loss;
import io.refloat.drill.rackloss.RackLossPlan.Timing;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The silent loss and the return of one rack, measured as {@link RackLossDrill} does, for a drill
 * whose cluster is under load already and goes on afterwards. All members call it together.
 */
public final class RackOutage {
  /** Before the fault and after the return, it covers all that the figures look at. */
  private static final Duration MARGIN = Duration.ofSeconds(10);

  private final Site site;
  private final Team team;
  private final Loss loss;
  private final List<ServerStatus> servers;
  private final Strike.Result strike;
  private @Nullable LossRecord ended;

  private RackOutage(DrillRun run, Site site, Loss loss, Duration warmUp)
      throws IOException, InterruptedException, ExecutionException {
    this.site = site;
    this.loss = loss;
    team = site.session().team();
    servers = site.servers();
    strike = new Strike(run, site, servers, false, _ -> {}).carryOut(warmUp);
    strike.blackout().checkAgainstPromise(run.violations());
    for (String server : strike.blackout().casualties().lostEarlier()) {
      run.violations().add(server + " was lost before its rack, so the blackout leaves it out");
    }
  }

  /** Freezes a rack of a local cluster, and returns when its shards are back and it is dead. */
  public static RackOutage cause(DrillRun run, Stage stage, String rack, Duration warmUp)
      throws IOException, InterruptedException, ExecutionException {
    var loss = new Loss(Extent.RACK, Fault.SILENT, CoordinatorFate.NOT_KNOWN);
    var site =
        new LocalSite(
            run, stage, loss, stage.cluster().layout().inRack(rack), Optional.empty(), _ -> {});
    var outage = new RackOutage(run, site, loss, warmUp);
    run.pass(warmUp, "live traffic while " + rack + " is silent");
    site.cutPower();
    return outage;
  }

  /** Has somebody else take a rack away, and returns when its shards are back. */
  public static RackOutage await(DrillRun run, Session session, Outside outside, Duration warmUp)
      throws IOException, InterruptedException, ExecutionException {
    var site = new OutsideSite(run, session, outside, new Timing(warmUp, warmUp));
    var loss = new Loss(Extent.RACK, Fault.OUTSIDE, CoordinatorFate.NOT_KNOWN);
    return new RackOutage(run, site, loss, warmUp);
  }

  /** On the load's clock. */
  public long faultNanos() {
    return strike.blackout().faultNanos();
  }

  /** From the fault. */
  public Duration blackout() {
    return strike.blackout().window().length();
  }

  /** Known once the rack has been brought back. */
  public long healthyEvicted() {
    return Objects.requireNonNull(ended).healthyEvicted();
  }

  /** When the rack was told to return. */
  public long returnNanos() {
    return Objects.requireNonNull(ended).back().from();
  }

  public void bringBack() throws IOException, InterruptedException, ExecutionException {
    var noBacklog = new Backlog.Built(List.of(), 0, Optional.empty());
    ended = LossRecord.bringBack(site, servers, noBacklog, strike, List.of(), _ -> {});
  }

  /** Takes this member's record of the whole drill, and looks only at this outage's part of it. */
  public RackLossFigures figures(
      History all, Shape shape, LoadPlan load, int dataMb, NodeOptions options)
      throws InterruptedException {
    var around = new Window(faultNanos() - MARGIN.toNanos(), returnNanos() + MARGIN.toNanos());
    Recorder part = Recorder.inMemory(() -> 0);
    all.forEach(
        call -> {
          if (around.overlaps(call)) {
            part.add(call);
          }
        });
    var own = new LoadReport(List.of(), 0, List.of(), List.of(), part.finish(), List.of());

    double awayS = Units.seconds(Duration.ofNanos(returnNanos() - faultNanos()));
    var setup =
        new Setup(
            shape.toString(),
            servers.size(),
            load.shards(),
            load.schema().maxAge().toSeconds(),
            load.schema().rows(),
            dataMb,
            false,
            0,
            Skew.LOG_NORMAL,
            loss,
            false,
            load.writesPerSecond(),
            team.size(),
            load.clients(),
            false,
            0,
            awayS,
            options.lines(),
            null);
    return Objects.requireNonNull(ended)
        .backUntil(around.to())
        .figures(site.session(), setup, own, List.of());
  }
}
