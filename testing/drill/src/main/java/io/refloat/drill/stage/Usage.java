package io.refloat.drill.stage;

import io.refloat.localcluster.Node;
import io.refloat.localcluster.OsProcess;
import java.time.Duration;
import java.util.List;

/** What the load has written, and what nodes have spent: so far, or between two readings. */
public record Usage(Duration time, Duration cpu, long writes, long clientBytes, long diskBytes) {
  public static Usage of(Stage stage) {
    return of(stage, stage.cluster().layout().nodes());
  }

  /** A process takes its counts with it, so compare readings only of nodes that kept running. */
  public static Usage of(Stage stage, List<Node> nodes) {
    List<OsProcess> processes =
        nodes.stream().flatMap(node -> stage.cluster().process(node).stream()).toList();
    return new Usage(
        Duration.ofNanos(stage.load().now()),
        processes.stream().map(OsProcess::cpuTime).reduce(Duration.ZERO, Duration::plus),
        stage.load().acknowledgedWrites(),
        stage.load().acknowledgedBytes(),
        processes.stream().mapToLong(OsProcess::diskBytesWritten).sum());
  }

  public Usage minus(Usage earlier) {
    return new Usage(
        time.minus(earlier.time),
        cpu.minus(earlier.cpu),
        writes - earlier.writes,
        clientBytes - earlier.clientBytes,
        diskBytes - earlier.diskBytes);
  }

  public long writesPerSecond() {
    return Units.perSecond(writes, time);
  }

  public long writesPerCpuSecond() {
    return Units.perSecond(writes, cpu);
  }

  public double diskBytesPerClientByte() {
    return Units.ratio(diskBytes, clientBytes);
  }
}
