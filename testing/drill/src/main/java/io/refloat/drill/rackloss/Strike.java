package io.refloat.drill.rackloss;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.DrillRun;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.RackLossDrill.Event;
import io.refloat.drill.rackloss.RackLossFigures.Phases;
import io.refloat.drill.rackloss.Recoveries.Work;
import io.refloat.drill.stage.Effort;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.drill.stage.Usage;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * The live load's warm-up, the fault, and the measuring of its blackout. Each member probes its
 * part of the orphans, and the first also asks the cluster for its side of the story.
 */
final class Strike {
  private static final Duration SHOW_EVERY = Duration.ofMillis(50);
  private static final int REHEARSALS = 5;

  private final DrillRun run;
  private final Site site;
  private final Session session;
  private final Team team;
  private final List<ServerStatus> doomed;
  private final List<ServerStatus> surveyed;
  private final Consumer<Event> audience;

  /**
   * What was measured.
   *
   * @param rehearsal how long the probe took with no fault
   * @param calm the survivors' work before the fault
   * @param spent by the survivors, from just before the fault until just after the blackout
   */
  record Result(Duration rehearsal, Effort calm, Blackout blackout, Optional<Usage> spent) {}

  Strike(DrillRun run, Site site, List<ServerStatus> servers, Consumer<Event> audience) {
    this.run = run;
    this.site = site;
    this.audience = audience;
    session = site.session();
    team = session.team();
    doomed = servers.stream().filter(site::isDoomed).toList();
    surveyed = servers.stream().filter(it -> team.isFirst() && !site.isDoomed(it)).toList();
  }

  /** Takes what is left of the warm-up. The rehearsal's bursts come early, to leave a calm end. */
  Result carryOut(Duration warmUp) throws InterruptedException, ExecutionException {
    List<Address> watched = team.isFirst() ? session.coordinators() : List.of();
    try (var coordinators = new CoordinatorWatch(session, watched)) {
      run.pass(warmUp.dividedBy(3), "live traffic before the probe's rehearsal");
      Duration rehearsal = rehearse();
      List<InspectReply> early = session.inspector().survey(surveyed);
      run.pass(warmUp.minus(warmUp.dividedBy(3)), "live traffic before the fault");

      List<Probe> probes = makeProbes();
      List<InspectReply> before = session.inspector().survey(surveyed);
      Effort calm = team.fromFirst("the calm", Effort.class, () -> Effort.between(early, before));
      run.step("before the fault, " + calm);
      List<Fall> own = awaitBack(probes, site.lose(probes));
      Optional<Usage> spent = site.spentSinceFault();
      return new Result(rehearsal, calm, blackoutOf(own, before, coordinators), spent);
    }
  }

  /**
   * Runs the probe with no fault, and gives how long it took the last time. It reaches only servers
   * that are to be lost, so it warms this process and nothing that the recovery uses.
   */
  private Duration rehearse() throws InterruptedException {
    List<Probe> probes = makeProbes();
    long took = 0;
    for (int round = 0; round < REHEARSALS; round++) {
      if (round > 0) {
        probes.forEach(Probe::renew);
      }
      long from = session.load().now();
      var sent = probes.stream().map(Probe::send).toList();
      took =
          sent.stream()
              .flatMap(orphans -> orphans.join().stream())
              .mapToLong(orphan -> orphan.backNanos() - from)
              .max()
              .orElse(0);
    }
    return Duration.ofNanos(team.max("the rehearsal", took));
  }

  /** For this member's part of the orphans, which lie on as few servers as can be. */
  private List<Probe> makeProbes() throws InterruptedException {
    List<Holding> holdings = session.holdingsOf(doomed);
    long all = holdings.stream().mapToInt(holding -> holding.shards().size()).sum();
    var probes = new ArrayList<Probe>();
    long counted = 0;
    for (int server = 0; server < doomed.size(); server++) {
      var own = new ArrayList<RowRange>();
      for (RowRange shard : holdings.get(server).shards()) {
        if (counted++ * team.size() / all == team.member()) {
          own.add(shard);
        }
      }
      if (!own.isEmpty()) {
        probes.add(new Probe(session.load(), doomed.get(server), own));
      }
    }
    if (all == 0) {
      throw new IllegalStateException("the servers to be lost have no shard of the drill's table");
    }
    return probes;
  }

  private List<Fall> awaitBack(List<Probe> probes, List<CompletableFuture<Fall>> falls)
      throws InterruptedException, ExecutionException {
    long from = session.load().now();
    int orphans = probes.stream().mapToInt(Probe::shards).sum();
    for (boolean over = false; !over; ) {
      Thread.sleep(SHOW_EVERY);
      over = falls.stream().allMatch(CompletableFuture::isDone);
      for (CompletableFuture<Fall> fall : falls) {
        if (fall.isCompletedExceptionally()) {
          throw new ExecutionException(fall.exceptionNow().getMessage(), fall.exceptionNow());
        }
      }
      int back = probes.stream().mapToInt(Probe::back).sum();
      run.progress("%,d of %,d shards are back".formatted(back, orphans));
      audience.accept(
          new Event.ShardsBack(back, orphans, Duration.ofNanos(session.load().now() - from)));
    }
    return falls.stream().map(CompletableFuture::join).toList();
  }

  private Blackout blackoutOf(List<Fall> own, List<InspectReply> before, CoordinatorWatch watch)
      throws InterruptedException {
    for (Fall fall : own) {
      Duration away = Duration.ofNanos(fall.lastBackNanos() - fall.faultNanos());
      run.step(
          "%d shards of %s were back %.3f s after its loss"
              .formatted(fall.orphans().size(), fall.victim().name(), seconds(away)));
    }
    List<Fall> falls = team.gather("the end of the blackout", Fall.class, own);
    Recoveries recoveries =
        team.fromFirst(
            "the recoveries",
            Recoveries.class,
            () -> Recoveries.await(session, Blackout.victimsOf(falls), watch));
    List<Work> work =
        Work.between(before, session.inspector().survey(surveyed), session.inspector());
    var blackout =
        new Blackout(falls, recoveries, team.gather("the survivors' work", Work.class, work));
    run.step(
        "BLACKOUT of %,d shards: %.3f s from the fault, %.3f s from detection; %s"
            .formatted(
                blackout.orphans().size(),
                seconds(blackout.window().length()),
                seconds(blackout.fromDetection()),
                Phases.of(blackout)));
    return blackout;
  }
}
