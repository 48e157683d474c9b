package io.refloat.drill.fleet;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.stage.Stage;
import io.refloat.drill.standin.CallCounts.Tally;
import io.refloat.drill.standin.Holdings;
import io.refloat.drill.standin.StandIn;
import io.refloat.environment.Environment;
import io.refloat.localcluster.Node;
import io.refloat.protocol.admin.Recovery;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One rack that falls silent: its stand-ins, its file nodes, and any real nodes that it has. */
final class LostRack {
  private final FleetCluster cluster;
  private final String name;
  private final List<StandIn> rack;
  private final List<Node> realNodes;
  private final List<Long> incarnations;
  private long faultMicros;

  /**
   * What the loss took. Times are from the fault, and counts run until every orphan was open.
   *
   * @param declaredS until the first of its servers was declared dead
   * @param fencedS until the last fence was recorded
   * @param lastCommandS until the last orphan's new server had been told to open it
   * @param cpuS of each real node, and of all file nodes and all stand-ins
   */
  record Timeline(
      String rack,
      int orphanedShards,
      double declaredS,
      double fencedS,
      double lastCommandS,
      Map<String, Calls> callsToServers,
      Map<String, Calls> callsToFileNodes,
      Map<String, Double> cpuS) {}

  /** Those of one method, the size of their requests, and when the first and the last arrived. */
  record Calls(long calls, long bytes, double firstS, double lastS) {}

  /** Gives each of its servers a real log, so that there is something to fence. */
  LostRack(FleetCluster cluster, String name) throws IOException {
    this.cluster = cluster;
    this.name = name;
    rack = cluster.servers.all().stream().filter(server -> server.rack().equals(name)).toList();
    realNodes =
        cluster.local.layout().inRack(name).stream()
            .filter(node -> cluster.local.process(node).isPresent())
            .toList();
    incarnations = rack.stream().map(server -> server.holdings().incarnation()).toList();
    cluster.fileNodes.writeLogs(name, incarnations);
  }

  String name() {
    return name;
  }

  List<Long> incarnations() {
    return incarnations;
  }

  /** Returns when every orphan is open elsewhere, and asks the coordinator nothing before then. */
  Timeline lose() throws IOException, InterruptedException {
    int inheritedBefore = inherited();
    var _ = cluster.fileNodes.takeCalls();
    Map<String, Duration> cpuBefore = cluster.cpuTimes();
    var _ = cluster.servers.calls().take();
    cluster.files.setAvoided(name, true);
    faultMicros = Environment.system().wallMicros();
    cluster.fileNodes.freeze(name);
    cluster.local.beginPause(realNodes);
    rack.forEach(StandIn::fallSilent);
    Stage.await("every orphan has an heir", () -> inherited() - inheritedBefore >= orphans());
    Stage.await("every orphan is open", () -> cluster.admin.status().getOfflineShards() == 0);

    var cpu = new TreeMap<String, Double>();
    cluster
        .cpuTimes()
        .forEach((who, now) -> cpu.put(who, seconds(now.minus(cpuBefore.getOrDefault(who, now)))));
    Map<String, Calls> toServers = fromFault(cluster.servers.calls().take());
    Map<String, Calls> toFileNodes = fromFault(cluster.fileNodes.takeCalls());
    return new Timeline(
        name,
        orphans(),
        fromFault(recoveries().mapToLong(Recovery::getDetectedMicros).min().orElseThrow()),
        fromFault(recoveries().mapToLong(Recovery::getFencedMicros).max().orElseThrow()),
        fromFault(holdings().mapToLong(Holdings::lastInheritedMicros).max().orElseThrow()),
        toServers,
        toFileNodes,
        cpu);
  }

  /** In seconds. */
  double fromFault(long wallMicros) {
    return seconds(Duration.of(wallMicros - faultMicros, ChronoUnit.MICROS));
  }

  /** Its servers join again with nothing, and the rest go on where they were. */
  void bringBack() {
    cluster.fileNodes.thaw(name);
    cluster.local.resume(realNodes);
    cluster.files.setAvoided(name, false);
    rack.stream().map(StandIn::join).toList().forEach(CompletableFuture::join);
  }

  private Map<String, Calls> fromFault(Map<String, Tally> tallies) {
    var calls = new TreeMap<String, Calls>();
    tallies.forEach(
        (method, it) ->
            calls.put(
                method,
                new Calls(
                    it.calls(),
                    it.bytes(),
                    fromFault(it.firstMicros()),
                    fromFault(it.lastMicros()))));
    return calls;
  }

  private Stream<Recovery> recoveries() {
    return cluster.admin.status().getRecoveriesList().stream()
        .filter(it -> incarnations.contains(it.getIncarnation()));
  }

  /** A close that was flushing as the rack fell silent still ends, and leaves no orphan. */
  private int orphans() {
    return rack.stream().mapToInt(server -> server.holdings().shardCount()).sum();
  }

  private int inherited() {
    return holdings().mapToInt(Holdings::inherited).sum();
  }

  private Stream<Holdings> holdings() {
    return cluster.servers.all().stream().map(StandIn::holdings);
  }
}
