package io.refloat.localcluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;

/** The machine that a cluster's nodes share, and each node's part of it. */
public record Machine(int cores, long memoryMib) {
  /** This machine, or the container's part of it. */
  public static Machine current() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new Machine(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20);
  }

  /**
   * Left alone, every JVM would size its heap, and its threads for collecting, compiling and the
   * network, as if it had the machine to itself.
   */
  List<String> jvmOptions(Role role, ClusterShape shape) {
    int alike = shape.count(role);
    int processors = Math.min(cores, Math.clamp(2L * cores / alike, 4, 8));
    return List.of(
        "-XX:ActiveProcessorCount=" + processors,
        "-XX:TieredStopAtLevel=" + (isCrowdedBy(shape) ? 1 : 4),
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=50",
        "-Xmx" + heapMib(role, alike) + "m");
  }

  /** Each JVM's optimising compiler wants a core for a quarter of a minute, and all at once. */
  private boolean isCrowdedBy(ClusterShape shape) {
    return Stream.of(Role.values()).mapToInt(shape::count).sum() > cores;
  }

  /** Upper limits. In all they come to under two thirds of the memory, where that is enough. */
  private long heapMib(Role role, int alike) {
    return switch (role) {
      case SERVER -> Math.clamp(memoryMib / 4 / alike, 256, 4096);
      case FILE_NODE -> Math.clamp(memoryMib / 8 / alike, 256, 1024);
      case CATALOG -> Math.clamp(memoryMib / 10 / alike, 256, 2048);
      case COORDINATOR -> Math.clamp(memoryMib / 12 / alike, 256, 4096);
    };
  }
}
