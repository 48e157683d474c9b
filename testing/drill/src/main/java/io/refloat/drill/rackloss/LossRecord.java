package io.refloat.drill.rackloss;

import io.refloat.drill.history.Window;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.RackLossFigures.Setup;
import io.refloat.drill.stage.Session;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.LongFunction;

/**
 * What a drill noted of one loss as it went, beside the load's record.
 *
 * @param back from when the lost nodes were told to return, until the drill went on
 */
record LossRecord(
    List<String> lost,
    Backlog.Built backlog,
    Strike.Result strike,
    List<Aftermath.Repair> repair,
    long healthyEvicted,
    Window back) {

  /** What is done while the lost nodes are on their way. */
  interface Meanwhile {
    void look(Team.Source<LossRecord> soFar) throws InterruptedException;
  }

  /** Has the lost nodes return, which ends the loss. Takes the servers that were live before it. */
  static LossRecord bringBack(
      Site site,
      List<ServerStatus> servers,
      Backlog.Built backlog,
      Strike.Result strike,
      List<Aftermath.Repair> repair,
      Meanwhile meanwhile)
      throws IOException, InterruptedException, ExecutionException {
    Session session = site.session();
    Team team = session.team();
    long returnNanos = team.fromFirst("the end of the outage", Long.class, session.load()::now);
    strike.waits().endAt(returnNanos);
    site.callBack();
    List<ServerStatus> healthy = servers.stream().filter(it -> !site.isDoomed(it)).toList();
    LongFunction<LossRecord> record =
        evicted ->
            new LossRecord(
                site.lostNodes(),
                backlog,
                strike,
                repair,
                evicted,
                new Window(returnNanos, session.load().now()));
    Team.Source<LossRecord> soFar =
        () ->
            record.apply(
                team.fromFirst("the evicted", Long.class, () -> session.countGone(healthy)));
    meanwhile.look(soFar);
    site.bringBack();
    return soFar.get();
  }

  LossRecord backUntil(long nanos) {
    return new LossRecord(
        lost, backlog, strike, repair, healthyEvicted, new Window(back.from(), nanos));
  }

  /** All members call it together, each with its own record. Unanswered calls are not in that. */
  RackLossFigures figures(
      Session session, Setup setup, LoadReport own, List<Duration> probesOfSurvivors)
      throws InterruptedException {
    Team team = session.team();
    var clockError = Duration.ofNanos(team.max("the clocks", team.clockError().toNanos()));
    return RackLossFigures.of(
        setup, this, Experience.of(team, own, strike, back), probesOfSurvivors, clockError);
  }
}
