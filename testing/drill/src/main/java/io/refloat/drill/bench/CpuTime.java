package io.refloat.drill.bench;

import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.OsProcess;
import java.time.Duration;

/** Processor time, of this process and of a cluster's nodes: so far, or between two readings. */
record CpuTime(Duration client, Duration nodes) {
  static CpuTime of(LocalCluster cluster) {
    return new CpuTime(
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO),
        cluster.layout().nodes().stream()
            .flatMap(node -> cluster.process(node).stream())
            .map(OsProcess::cpuTime)
            .reduce(Duration.ZERO, Duration::plus));
  }

  CpuTime minus(CpuTime earlier) {
    return new CpuTime(client.minus(earlier.client), nodes.minus(earlier.nodes));
  }

  long clientMicrosFor(long calls) {
    return client.dividedBy(Math.max(calls, 1)).toNanos() / 1_000;
  }

  long nodesMicrosFor(long calls) {
    return nodes.dividedBy(Math.max(calls, 1)).toNanos() / 1_000;
  }
}
