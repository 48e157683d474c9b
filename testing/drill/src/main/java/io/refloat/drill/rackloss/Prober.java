package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.members.Team;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Makes this member's probes, and finds out what they cost with no fault. */
final class Prober {
  private static final int REHEARSALS = 5;

  private final Session session;
  private final Team team;
  private final boolean shared;

  /** Unless it is {@code shared} with the load, the probe has a client of its own. */
  Prober(Session session, boolean shared) {
    this.session = session;
    this.shared = shared;
    team = session.team();
  }

  /** For this member's part of the orphans, which lie on as few servers as can be. */
  List<Probe> makeProbes(List<ServerStatus> doomed) throws InterruptedException {
    List<Holding> holdings = session.holdingsOf(doomed);
    long all = holdings.stream().mapToInt(holding -> holding.shards().size()).sum();
    if (all == 0) {
      throw new IllegalStateException("the servers to be lost have no shard of the drill's table");
    }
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
        probes.add(new Probe(session.load(), doomed.get(server), own, plant(own)));
      }
    }
    return probes;
  }

  /**
   * Runs the probe with no fault, which warms this process and the doomed servers. The survivors
   * get only three writes each, so that the probe's client is connected, as a client in use is.
   */
  List<Duration> rehearse(List<ServerStatus> doomed, List<ServerStatus> survivors)
      throws InterruptedException {
    Canaries _ = plantOn(survivors, 1);
    List<Probe> probes = makeProbes(doomed);
    return time(() -> backTimesOf(probes));
  }

  /** For so many shards, spread as orphans are. It warms the heirs, so no loss may follow it. */
  List<Duration> timeOn(List<ServerStatus> survivors, int shards) throws InterruptedException {
    Canaries spread = plantOn(survivors, Math.ceilDiv(shards, team.size() * survivors.size()));
    return time(() -> spread.awaitBack().stream().mapToLong(outage -> outage.window().to()));
  }

  private Canaries plantOn(List<ServerStatus> servers, int shardsOfEach)
      throws InterruptedException {
    return plant(
        session.holdingsOf(servers).stream()
            .flatMap(holding -> holding.shards().stream().limit(shardsOfEach))
            .toList());
  }

  private static LongStream backTimesOf(List<Probe> probes) {
    var sent = probes.stream().map(Probe::send).toList();
    return sent.stream()
        .flatMap(orphans -> orphans.join().stream())
        .mapToLong(Fall.Orphan::backNanos);
  }

  private List<Duration> time(Supplier<LongStream> probing) throws InterruptedException {
    var times = new ArrayList<Duration>();
    for (int round = 0; round < REHEARSALS; round++) {
      long from = session.load().now();
      long took = probing.get().max().orElse(from) - from;
      times.add(Duration.ofNanos(team.max("a rehearsal", took)));
    }
    return times;
  }

  private Canaries plant(List<RowRange> shards) {
    return shared
        ? session.load().plantCanaries(shards)
        : session.load().plantCanaries(shards, session.idleClient());
  }
}
