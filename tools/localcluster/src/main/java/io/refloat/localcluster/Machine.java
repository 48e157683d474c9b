package io.refloat.localcluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The machine that a cluster's nodes share, and each node's part of it. */
public record Machine(int cores, long memoryMib) {
  /** Enough that a recovery need not wait for the heap to grow. */
  private static final long LARGEST_FIRST_HEAP_MIB = 256;

  /** A heap up to this size is touched in about a second. */
  private static final long LARGEST_FIXED_HEAP_MIB = 1280;

  /** From here on a cluster is for measuring, and its start may take a little longer. */
  static final int MANY_NODES = 24;

  private static final long LEAST_HEAP_MIB = 256;
  private static final long LEAST_YOUNG_MIB = 128;

  /** The serial collector goes through a heap of this size well within the limit on silence. */
  private static final long LARGEST_SERIAL_HEAP_MIB = 512;

  private static final int NODES_TO_STARVE_A_CORE = 5;

  private static final Pattern HEAP_OPTION = Pattern.compile("-Xmx(\\d{1,9})([mM]?).*");

  /** A JVM's code, threads and network buffers. */
  private static final long LEAST_BESIDE_A_HEAP_MIB = 200;

  /** This machine, or the container's part of it. */
  public static Machine current() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new Machine(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20);
  }

  /**
   * Left alone, every JVM would size its heap, and its threads for collecting, compiling and the
   * network, as if it had the machine to itself.
   *
   * @param tuned the user's own options, which come last
   */
  List<String> jvmOptions(Role role, ClusterShape shape, List<String> tuned) {
    int alike = shape.count(role);
    int nodes = nodesOf(shape);
    // Each JVM's optimising compiler wants a core for a quarter of a minute, and all at once.
    // Coordinators are few, and without it one replays a long log half as fast.
    boolean crowded = nodes > (role == Role.COORDINATOR ? 2 * cores : cores);
    // In a large crowd some nodes are always busier than the rest, and can use what those leave.
    int leastLoops = crowded && nodes >= MANY_NODES ? 2 : 1;
    int processors =
        Math.min(cores, crowded ? 2 * leastLoops : Math.clamp(2L * cores / alike, 4, 8));
    long heapMib = heapMib(role, alike);
    var options =
        commonOptions(processors, Math.min(Math.max(cores / nodes, leastLoops), processors));
    options.add("-XX:TieredStopAtLevel=" + (crowded ? 1 : 4));
    // The quick compiler alone gets a fifth of this, and a collection whenever a sixth is used.
    options.add("-XX:ReservedCodeCacheSize=240m");
    boolean starved = nodes >= NODES_TO_STARVE_A_CORE * cores;
    options.addAll(
        starved && hasSmallHeap(heapMib, tuned) ? List.of("-XX:+UseSerialGC") : g1Options(role));
    // At its usual address the start-up cache need not be rewritten, so all nodes share its pages.
    options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
    boolean resized = tuned.stream().anyMatch(option -> option.startsWith("-Xm"));
    // A virtual machine may take over a second of CPU for each GB that is first touched. In a
    // recovery all nodes would pay that at once, and mostly inside the collector's pauses.
    boolean touched = nodes >= MANY_NODES && nodes * LARGEST_FIRST_HEAP_MIB <= memoryMib / 4;
    boolean fixed = touched && role == Role.SERVER && heapMib <= LARGEST_FIXED_HEAP_MIB && !resized;
    options.add("-Xms" + (fixed ? heapMib : Math.min(heapMib / 2, LARGEST_FIRST_HEAP_MIB)) + "m");
    options.add("-Xmx" + heapMib + "m");
    if (touched) {
      options.add("-XX:+AlwaysPreTouch");
    }
    if (nodes < MANY_NODES || starved) {
      options.add("-D" + Jvm.NO_REHEARSAL_PROPERTY + "=true");
    }
    if (nodes >= MANY_NODES) {
      options.addAll(prioritiesInACrowd(role).jvmOptions());
      // G1 answers a long pause with more of them, though here it was only waiting for a core.
      options.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=20"));
    }
    options.addAll(tuned);
    return options;
  }

  /** For a deployed machine, whose memory is all for its nodes and is touched as they start. */
  List<String> jvmOptions(Role role, MachinePlan plan, Path collectorLog) {
    int nodes = plan.nodes().size();
    int processors = Math.min(cores, Math.max(2 * cores / nodes, 4));
    var options = commonOptions(processors, Math.clamp(cores / nodes, 2, 8));
    options.addAll(g1Options(role));
    long heapMib = heapMib(role, plan);
    options.addAll(List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m"));
    if (role == Role.SERVER) {
      // After a slow pause G1 goes down to the least, which the survivors alone would fill.
      options.add("-XX:NewSize=" + Math.min(heapMib / 10, LEAST_YOUNG_MIB) + "m");
    }
    if (!touchesHeapsLater()) {
      options.add("-XX:+AlwaysPreTouch");
    }
    // By another thread, or a busy disk would lengthen the very pause that is being logged.
    options.add("-Xlog:async");
    options.add("-Xlog:gc:file=\"" + collectorLog + "\":time:filecount=3,filesize=4m");
    options.addAll(plan.crew(role).jvmOptions());
    return options;
  }

  /** Whether this kernel lets a node touch its heap while it serves, rather than before. */
  static boolean touchesHeapsLater() {
    Matcher version = Pattern.compile("(\\d+)\\.(\\d+)").matcher(System.getProperty("os.version"));
    return System.getProperty("os.name").equals("Linux")
        && version.lookingAt()
        && Integer.parseInt(version.group(1)) * 1000 + Integer.parseInt(version.group(2)) >= 5_014;
  }

  /** Touched heaps that do not fit would have the kernel kill nodes, or anything else. */
  void requireRoomFor(MachinePlan plan) {
    long wanted = plan.nodes().stream().mapToLong(node -> heapMib(node.role(), plan)).sum();
    if (wanted + plan.nodes().size() * LEAST_BESIDE_A_HEAP_MIB > memoryMib) {
      throw new IllegalArgumentException(
          "%d nodes with %d MiB of heap in all do not fit this machine's %d MiB"
              .formatted(plan.nodes().size(), wanted, memoryMib));
    }
  }

  /**
   * The system shares processors out by thread. When hundreds of the servers' and file nodes' are
   * busy at once, what would have a machine of its own would all but stop: a client, a coordinator
   * or the catalog. See journal/decisions/recovery-on-busy-processors.md.
   */
  private static ThreadPriorities prioritiesInACrowd(Role role) {
    return switch (role) {
      case SERVER, FILE_NODE, GATEWAY -> new ThreadPriorities(10, 15);
      case COORDINATOR, CATALOG -> new ThreadPriorities(0, 15);
    };
  }

  private static List<String> commonOptions(int processors, int eventLoops) {
    var options = new ArrayList<String>();
    options.add("-XX:ActiveProcessorCount=" + processors);
    options.add("-Dio.netty.eventLoopThreads=" + eventLoops);
    // Elsewhere the JVM does not know this option, and would refuse to start.
    if (System.getProperty("os.name").equals("Linux")) {
      options.add("-XX:+UseTransparentHugePages");
    }
    return options;
  }

  private static List<String> g1Options(Role role) {
    var options = new ArrayList<String>();
    options.add("-XX:+UseG1GC");
    // An array of half a region gets fresh regions of its own, and their first touch is slow.
    options.add("-XX:G1HeapRegionSize=4m");
    options.add("-XX:MaxGCPauseMillis=50");
    if (role == Role.COORDINATOR) {
      // Little survives until a snapshot is loaded, and then all does. G1 learns that too late.
      options.add("-XX:MaxNewSize=128m");
      // That copy of the state is soon garbage, and is to be cleared away in small parts.
      options.add("-XX:G1MixedGCCountTarget=32");
    }
    return options;
  }

  /**
   * G1's threads wait for each other, which takes seconds where each also waits for a core. A user
   * who has chosen a collector keeps what that choice was written against.
   */
  private static boolean hasSmallHeap(long ownHeapMib, List<String> tuned) {
    long heapMib = ownHeapMib;
    for (String option : tuned) {
      Matcher heap = HEAP_OPTION.matcher(option);
      if (heap.matches()) {
        heapMib = heap.group(2).isEmpty() ? Long.MAX_VALUE : Long.parseLong(heap.group(1));
      }
    }
    return heapMib <= LARGEST_SERIAL_HEAP_MIB
        && tuned.stream().noneMatch(option -> option.matches("-XX:[+-]Use\\w+GC"));
  }

  /** The heaps that the plan leaves open share what the others leave of five eighths. */
  private long heapMib(Role role, MachinePlan plan) {
    Long given = plan.crew(role).heapMib();
    if (given != null) {
      return given;
    }
    long left = memoryMib * 5 / 8;
    long wanted = 0;
    for (Node node : plan.nodes()) {
      Long theirs = plan.crew(node.role()).heapMib();
      left -= theirs == null ? 0 : theirs;
      wanted += theirs == null ? ampleHeapMib(node.role()) : 0;
    }
    return Math.clamp(ampleHeapMib(role) * left / wanted, LEAST_HEAP_MIB, ampleHeapMib(role));
  }

  private static long ampleHeapMib(Role role) {
    return switch (role) {
      case SERVER, COORDINATOR -> 4096;
      case CATALOG, GATEWAY -> 2048;
      case FILE_NODE -> 1024;
    };
  }

  private static int nodesOf(ClusterShape shape) {
    return Stream.of(Role.values()).mapToInt(shape::count).sum();
  }

  /** Upper limits. In all they come to under two thirds of the memory, where that is enough. */
  private long heapMib(Role role, int alike) {
    int oneIn =
        switch (role) {
          case SERVER -> 4;
          case FILE_NODE -> 8;
          case CATALOG -> 10;
          case COORDINATOR -> 12;
          case GATEWAY -> 16;
        };
    return Math.clamp(memoryMib / oneIn / alike, LEAST_HEAP_MIB, ampleHeapMib(role));
  }
}
