package io.refloat.drill.fleet;

import static io.refloat.drill.stage.Units.seconds;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.standin.StandIn;
import io.refloat.environment.Environment;
import io.refloat.localcluster.Node;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.LookupFilesReply;
import io.refloat.protocol.files.LookupFilesRequest;
import io.refloat.protocol.files.RepairSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What millions of files cost the catalog, and what that costs a fence. */
record CatalogTrials(DrillRun run, FleetCluster cluster) {
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration LONGEST_SURVEY = Duration.ofMinutes(10);
  private static final Duration LONGEST_SEARCH = Duration.ofMinutes(1);

  /** A few are of open segments, or of files that have been deleted since. */
  private static final double NEARLY_ALL = 0.98;

  private static final int MOST_SERVERS_CHECKED = 60;
  private static final int PAGE = 10_000;

  /**
   * A spell of work for the catalog.
   *
   * @param leaderCpuS of the member that led at its end
   * @param marks how long a fence's first command took meanwhile
   */
  record Spell(double seconds, double leaderCpuS, WaitTimes.Summary marks) {}

  /**
   * The repair of a lost rack's files.
   *
   * @param knownCopies how many of the rack's {@code copies} were counted as missing by {@code
   *     knownS} after the fault
   */
  record Repair(long copies, long knownCopies, double knownS, long copiesMade, Spell copying) {}

  Spell during(String what, PhaseCosts.Work work) throws Exception {
    run.step(what);
    Map<String, Duration> before = cluster.cpuTimes();
    long start = System.nanoTime();
    try (var marks = new Marks(cluster.catalog)) {
      work.run();
      Duration time = Environment.system().since(start);
      String leader = cluster.catalogLeader().name();
      Duration cpu = requireNonNull(cluster.cpuTimes().get(leader)).minus(before.get(leader));
      var spell = new Spell(seconds(time), seconds(cpu), marks.finish());
      run.step(spell.toString());
      return spell;
    }
  }

  /** Waits until the rack's copies are missed, and then lets repair run for so long. */
  Repair repair(LostRack rack, Duration time) throws Exception {
    run.step("waiting until the catalog misses the copies of " + rack.name());
    long copies = copiesIn(rack.name(), status());
    long start = System.nanoTime();
    while (missing() < NEARLY_ALL * copies && isWithin(LONGEST_SEARCH, start)) {
      Thread.sleep(LOOK_EVERY);
    }
    double known = rack.fromFault(Environment.system().wallMicros());
    long knownCopies = missing();
    // As if its nodes had been waited for. A rack that is lost next gets the same time.
    var wait = RepairSettings.newBuilder().setWaitMillis(Math.round(1_000 * known));
    cluster.catalog.setRepair(wait.build(), FleetCluster.PATIENCE);
    Spell copying = during("repairing", () -> Thread.sleep(time));
    return new Repair(
        copies, knownCopies, known, copies - copiesIn(rack.name(), status()), copying);
  }

  /** Deposes the leader, and waits until its successor has compared every disk with its list. */
  Spell survey() throws Exception {
    List<Node> leader = List.of(cluster.catalogLeader());
    cluster.local.pause(leader);
    try {
      var _ = cluster.catalogLeader();
    } finally {
      cluster.local.resume(leader);
    }
    long start = System.nanoTime();
    return during(
        "surveying every disk",
        () -> {
          while (status().getSurveying() && isWithin(LONGEST_SURVEY, start)) {
            Thread.sleep(LOOK_EVERY);
          }
        });
  }

  /** Nothing is lost, and the catalog has every file of some servers' shards. */
  void check(Consumer<String> wrong) {
    long lost = status().getRepair().getLost();
    if (lost > 0) {
      wrong.accept("the catalog lists " + lost + " segments as lost");
    }
    for (StandIn server : Iterables.limit(cluster.servers.all(), MOST_SERVERS_CHECKED)) {
      var absent = new HashSet<String>();
      Lists.partition(server.holdings().settledPaths(), PAGE)
          .forEach(paths -> absent.addAll(absentAmong(paths)));
      absent.retainAll(Set.copyOf(server.holdings().settledPaths())); // or compacted meanwhile
      if (!absent.isEmpty()) {
        wrong.accept(absent.size() + " files of " + server.name() + " have been deleted");
      }
    }
  }

  private List<String> absentAmong(List<String> paths) {
    var request = LookupFilesRequest.newBuilder().addAllPaths(paths).build();
    LookupFilesReply reply =
        cluster.catalog.call(CatalogGrpc.getLookupFilesMethod(), request, FleetCluster.PATIENCE);
    return IntStream.range(0, paths.size())
        .filter(i -> !reply.getEntries(i).hasFile())
        .mapToObj(paths::get)
        .toList();
  }

  private static long copiesIn(String rack, CatalogStatus status) {
    return IntStream.range(0, status.getFileNodesCount())
        .filter(i -> status.getFileNodes(i).getRack().equals(rack))
        .mapToLong(i -> status.getUsage(i).getCopies())
        .sum();
  }

  private long missing() {
    return status().getRepair().getCopiesMissing();
  }

  private CatalogStatus status() {
    return cluster.catalog.status(FleetCluster.PATIENCE);
  }

  private static boolean isWithin(Duration limit, long startNanos) {
    return Environment.system().since(startNanos).compareTo(limit) < 0;
  }
}
