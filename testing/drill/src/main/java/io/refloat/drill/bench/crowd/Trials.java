package io.refloat.drill.bench.crowd;

import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.localcluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** What is done to the catalog and its crowd, and measured. */
record Trials(DrillRun run, Members members, Crowd crowd) {
  private static final Duration WARM_UP = Duration.ofSeconds(25);
  private static final Duration REST = Duration.ofSeconds(10);

  /** About when a coordinator gives a silent server up, and the catalog a silent file node. */
  private static final Duration UNTIL_DETECTED = Duration.ofMillis(1_900);

  /** From a fault. Long enough for a new leader to give up whom it has not heard. */
  private static final Duration OBSERVED = Duration.ofSeconds(6);

  private static final Duration SETTLING = Duration.ofSeconds(4);

  enum LeaderLost {
    NEVER,
    WITH_THE_RACK,
    AS_THE_FENCES_BEGIN
  }

  /** Until all file nodes are known; then until every server has a log with its spares. */
  record Start(double fileNodesS, double serversS, List<Double> membersCpuS) {}

  /** The crowd's share includes the file nodes that it plays. */
  record Rest(List<Double> membersCores, double crowdCores) {}

  /**
   * One rack's loss.
   *
   * @param fencesS from the first fence's beginning to the last one's end
   * @param wrongVerdicts how often the catalog changed its mind about a healthy file node
   */
  record Loss(
      LeaderLost leaderLost,
      double fencesS,
      double longestAppendMs,
      long wrongVerdicts,
      List<Double> membersCpuS) {}

  Start start(int nodes) throws InterruptedException, ExecutionException {
    run.step("starting %d file nodes and as many servers".formatted(nodes));
    Map<Node, Duration> cpu = members.cpuTimes();
    long start = System.nanoTime();
    members.awaitAlive(nodes);
    double fileNodesS = secondsSince(start);
    start = System.nanoTime();
    crowd.startServers();
    return new Start(fileNodesS, secondsSince(start), members.cpuSince(cpu));
  }

  Rest rest() throws InterruptedException {
    run.pass(WARM_UP, "warming up");
    Map<Node, Duration> cpu = members.cpuTimes();
    Duration own = ownCpuTime();
    run.pass(REST, "at rest");
    return new Rest(
        members.cpuSince(cpu).stream().map(Trials::cores).toList(),
        cores(ownCpuTime().minus(own).toMillis() / 1e3));
  }

  Loss lose(int rack, LeaderLost leaderLost) throws InterruptedException, ExecutionException {
    run.step("losing rack " + rack);
    Node leader = members.leader();
    long version = members.fileNodes().getVersion();
    Map<Node, Duration> cpu = members.cpuTimes();
    WaitTimes appends = crowd.timeAppends();
    long fault = System.nanoTime();
    crowd.lose(rack);
    if (leaderLost == LeaderLost.WITH_THE_RACK) {
      members.freeze(leader);
    }
    sleepUntil(fault, UNTIL_DETECTED);
    if (leaderLost == LeaderLost.AS_THE_FENCES_BEGIN) {
      members.freeze(leader);
    }
    long detected = System.nanoTime();
    crowd.fence(rack);
    double fencesS = secondsSince(detected);
    sleepUntil(fault, OBSERVED);
    List<Double> cpuS = members.cpuSince(cpu);
    long verdicts = members.fileNodes().getVersion() - version;
    var loss =
        new Loss(
            leaderLost,
            fencesS,
            appends.longestMs(),
            Math.max(verdicts - crowd.inRack(rack).count(), 0),
            cpuS);
    members.wakeAll();
    crowd.bringBack(rack);
    run.pass(SETTLING, "the rack is back");
    return loss;
  }

  private static void sleepUntil(long startNanos, Duration later) throws InterruptedException {
    Thread.sleep(later.minusNanos(System.nanoTime() - startNanos));
  }

  private static Duration ownCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static double cores(double cpuSeconds) {
    return Math.round(100 * cpuSeconds / REST.toSeconds()) / 100.0;
  }

  private static double secondsSince(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e6) / 1e3;
  }
}
