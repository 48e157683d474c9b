package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.drill.rackloss.Probe.Question;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Makes this member's probes, and finds out what they cost with no fault. */
final class Prober {
  private static final int REHEARSALS = 5;

  private final Session session;
  private final Team team;
  private final Duration patience;
  private final Function<RowRange, CompletableFuture<Canaries>> planter;

  /** Unless it is {@code shared} with the load, the probe has a client of its own. */
  Prober(Site site, boolean shared) {
    session = site.session();
    team = session.team();
    patience = site.patience();
    planter = shared ? session.load().planter() : session.load().planter(session.idleClient());
  }

  /**
   * Which member probes a shard of the server at this place. Each member has as few servers as can
   * be, and knows by itself whether a shard that arrives later is its own.
   */
  static int memberOf(RowRange shard, int server, int servers, int members) {
    return (server * members + new SplittableRandom(shard.first()).nextInt(members)) / servers;
  }

  static IntStream serversOf(int member, int servers, int members) {
    return IntStream.rangeClosed(
        member * servers / members, ((member + 1) * servers - 1) / members);
  }

  /** One for each doomed server of which this member may probe a shard. */
  List<Probe> makeProbes(List<ServerStatus> doomed) throws InterruptedException {
    List<Holding> holdings = session.holdingsOf(doomed);
    if (holdings.stream().allMatch(holding -> holding.shards().isEmpty())) {
      throw new IllegalStateException("the servers to be lost have no shard of the drill's table");
    }
    var probes = new ArrayList<Probe>();
    for (int server : serversOf(team.member(), doomed.size(), team.size()).toArray()) {
      var probe =
          new Probe(
              doomed.get(server),
              rows -> memberOf(rows, server, doomed.size(), team.size()) == team.member(),
              this::plant,
              session.load()::now);
      holdings.get(server).shards().forEach(probe::hold);
      probes.add(probe);
    }
    giveTime(probes.stream().map(Probe::planted).toList(), patience);
    return probes;
  }

  /**
   * Runs the probe with no fault, which warms this process and the doomed servers. The survivors
   * get only three writes each, so that the probe's client is connected, as a client in use is.
   */
  List<Duration> rehearse(List<Probe> probes, List<ServerStatus> survivors)
      throws InterruptedException {
    List<CompletableFuture<Canaries>> _ = plantOn(survivors, 1);
    return time(() -> probes.stream().map(it -> it.send().thenApply(Prober::lastBack)).toList());
  }

  /** For so many shards, spread as orphans are. It warms the heirs, so no loss may follow it. */
  List<Duration> timeOn(List<ServerStatus> survivors, int shards) throws InterruptedException {
    var spread = plantOn(survivors, Math.ceilDiv(shards, team.size() * survivors.size()));
    return time(
        () ->
            spread.stream()
                .map(
                    it ->
                        it.thenCompose(Prober::ask).thenApply(back -> back.outage().window().to()))
                .toList());
  }

  private List<CompletableFuture<Canaries>> plantOn(List<ServerStatus> servers, int shardsOfEach)
      throws InterruptedException {
    List<CompletableFuture<Canaries>> planted =
        session.holdingsOf(servers, shardsOfEach).stream()
            .flatMap(holding -> holding.shards().stream())
            .map(planter)
            .toList();
    giveTime(planted, patience);
    return planted;
  }

  private CompletableFuture<Question> plant(RowRange rows) {
    var read = session.load().prepareRead(rows);
    Function<Answers, CompletableFuture<Orphan>> readFirst =
        answers ->
            read.map(it -> it.get().thenApply(took -> new Orphan(answers, took.toNanos())))
                .orElseGet(() -> CompletableFuture.completedFuture(new Orphan(answers, null)));
    return planter.apply(rows).thenApply(canary -> () -> ask(canary).thenCompose(readFirst));
  }

  private static CompletableFuture<Answers> ask(Canaries ofOneShard) {
    return ofOneShard.probeInDetail().getFirst();
  }

  private static long lastBack(List<Orphan> answers) {
    return answers.stream().mapToLong(Orphan::backNanos).max().orElse(0);
  }

  /** The rounds end with the site's patience, and one that outlasts it counts as that long. */
  private List<Duration> time(Supplier<List<CompletableFuture<Long>>> probing)
      throws InterruptedException {
    var times = new ArrayList<Duration>();
    do {
      long from = session.load().now();
      List<CompletableFuture<Long>> backNanos = probing.get();
      long took =
          giveTime(backNanos, patience)
              ? backNanos.stream().map(CompletableFuture::join).reduce(from, Math::max) - from
              : patience.toNanos();
      times.add(Duration.ofNanos(team.max("a rehearsal", took)));
    } while (times.size() < REHEARSALS
        && times.stream().mapToLong(Duration::toNanos).sum() < patience.toNanos());
    return times;
  }

  /** Says whether all have ended. The rest go on, and are checked like any other request. */
  static boolean giveTime(List<? extends CompletableFuture<?>> work, Duration patience)
      throws InterruptedException {
    try {
      CompletableFuture.allOf(work.toArray(CompletableFuture[]::new))
          .get(patience.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }
}
