package io.refloat.drill.stage;

import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/** Processor time, of this process and of a cluster's nodes: so far, or between two readings. */
public record CpuTime(Duration client, Map<Role, Duration> byRole) {
  public static CpuTime of(LocalCluster cluster) {
    var byRole = new EnumMap<Role, Duration>(Role.class);
    for (Node node : cluster.layout().nodes()) {
      cluster
          .process(node)
          .ifPresent(it -> byRole.merge(node.role(), it.cpuTime(), Duration::plus));
    }
    return new CpuTime(
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO), byRole);
  }

  public CpuTime minus(CpuTime earlier) {
    var spent = new TreeMap<>(byRole);
    spent.replaceAll((role, time) -> time.minus(earlier.byRole.getOrDefault(role, Duration.ZERO)));
    return new CpuTime(client.minus(earlier.client), spent);
  }

  public long clientMicrosFor(long calls) {
    return client.dividedBy(Math.max(calls, 1)).toNanos() / 1_000;
  }

  public long nodesMicrosFor(long calls) {
    Duration nodes = byRole.values().stream().reduce(Duration.ZERO, Duration::plus);
    return nodes.dividedBy(Math.max(calls, 1)).toNanos() / 1_000;
  }
}
