package io.refloat.drill.failover;

import io.refloat.drill.Violations;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.Node;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.List;

/**
 * What one fault cost a cluster.
 *
 * @param takeovers how often the active coordinator changed
 * @param evictions each server that was declared dead, with the reason
 */
public record FaultCost(long healthyEvicted, long takeovers, List<String> evictions) {
  static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /**
   * Reports a request that failed or waited too long, and any of {@code healthy} that was evicted.
   */
  public static FaultCost judge(
      Violations violations,
      List<Node> healthy,
      ClusterStatus before,
      ClusterStatus after,
      Latencies waits) {
    List<String> evictions = evictionsBetween(before, after);
    List<Node> wronged =
        healthy.stream()
            .filter(server -> incarnationOf(server, before) != incarnationOf(server, after))
            .toList();
    if (!wronged.isEmpty()) {
      violations.add("healthy %s evicted, among %s".formatted(wronged, evictions));
    }
    if (waits.longest().compareTo(LONGEST_WAIT) > 0) {
      violations.add("a request waited %.1f s".formatted(Units.seconds(waits.longest())));
    }
    if (waits.failed() > 0) {
      violations.add(waits.failed() + " requests failed");
    }
    return new FaultCost(wronged.size(), after.getGeneration() - before.getGeneration(), evictions);
  }

  /** Each server that was declared dead, with the reason. */
  public static List<String> evictionsBetween(ClusterStatus before, ClusterStatus after) {
    return after.getRecoveriesList().stream()
        .filter(recovery -> !before.getRecoveriesList().contains(recovery))
        .map(recovery -> recovery.getServer() + ": " + recovery.getCause())
        .toList();
  }

  private static long incarnationOf(Node server, ClusterStatus status) {
    return status.getServersList().stream()
        .filter(it -> it.getName().equals(server.name()))
        .mapToLong(ServerStatus::getIncarnation)
        .findAny()
        .orElseThrow();
  }
}
