package io.refloat.drill.hollow;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.refloat.drill.hollow.HollowHost.Question;
import io.refloat.drill.standin.CallCounts.Tally;
import io.refloat.drill.standin.StandIns;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.SideProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The processes of all file nodes. A rack that is to be lost has one to itself. For one thread. */
public final class HollowFileNodes implements AutoCloseable {
  /** Each node has twenty files and sockets open, and twice that when calls are late. */
  private static final int MOST_IN_A_PROCESS = 280;

  private static final int HEAP_BYTES_OF_A_COPY = 64;

  private final LocalCluster cluster;
  private final long copiesOnEach;
  private final Map<SideProcess, List<Integer>> nodesOf = new LinkedHashMap<>();
  private final Map<String, SideProcess> ofDoomedRack = new HashMap<>();
  private final Set<SideProcess> frozen = new HashSet<>();

  /** The processes have room for so many {@code files}. Nothing runs until {@link #start}. */
  public HollowFileNodes(LocalCluster cluster, int count, long files, List<String> doomedRacks)
      throws IOException {
    this.cluster = cluster;
    this.copiesOnEach = Copysets.SIZE * files / count;
    List<Integer> rest = IntStream.range(0, count).boxed().collect(Collectors.toList());
    for (String rack : doomedRacks) {
      List<Integer> inRack = rest.stream().filter(it -> StandIns.rackOf(it).equals(rack)).toList();
      rest.removeAll(inRack);
      ofDoomedRack.put(rack, host(inRack));
    }
    for (List<Integer> some : Lists.partition(rest, MOST_IN_A_PROCESS)) {
      host(some);
    }
  }

  /** Returns when all listen. The catalog hears of them soon after. */
  public void start() throws IOException, InterruptedException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var starts = new ArrayList<Callable<String>>();
      nodesOf.forEach((host, nodes) -> starts.add(() -> host.ask(Question.START, nodes)));
      for (Future<String> started : threads.invokeAll(starts)) {
        started.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Gives those servers of a doomed rack real logs, whose writers fall silent with the rack. */
  public void writeLogs(String rack, List<Long> incarnations) throws IOException {
    hostOf(rack).ask(Question.WRITE_LOGS, incarnations);
  }

  /** Waits for nothing. */
  public void freeze(String rack) {
    frozen.add(hostOf(rack));
    hostOf(rack).beginPause();
  }

  public void thaw(String rack) {
    frozen.remove(hostOf(rack));
    hostOf(rack).resume();
  }

  /** The calls to the nodes that are not frozen, since the last time. Appends are left out. */
  public Map<String, Tally> takeCalls() throws IOException {
    var all = new TreeMap<String, Tally>();
    for (SideProcess host : Sets.difference(nodesOf.keySet(), frozen)) {
      new ObjectMapper()
          .readValue(
              host.ask(Question.CALLS, List.of()), new TypeReference<Map<String, Tally>>() {})
          .forEach((method, tally) -> all.merge(method, tally, Tally::plus));
    }
    return all;
  }

  public Duration cpuTime() {
    return nodesOf.keySet().stream()
        .map(SideProcess::cpuTime)
        .reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public void close() {
    nodesOf.keySet().forEach(SideProcess::close);
  }

  private SideProcess hostOf(String doomedRack) {
    return requireNonNull(ofDoomedRack.get(doomedRack));
  }

  private SideProcess host(List<Integer> nodes) throws IOException {
    long heapMib = 256 + nodes.size() * (4 + ((copiesOnEach * HEAP_BYTES_OF_A_COPY) >> 20));
    var options =
        List.of(
            "-Xmx" + heapMib + "m",
            "-Xms" + heapMib + "m",
            // Seldom, since each collection has to look at thousands of threads.
            "-XX:+UseParallelGC",
            "-XX:ActiveProcessorCount=4",
            "-XX:+UseTransparentHugePages",
            "-XX:MaxDirectMemorySize=1g",
            // Processors are shared out by thread, so a few would starve on a busy machine.
            "-Dio.netty.eventLoopThreads=" + Math.ceilDiv(nodes.size(), 16));
    var arguments = new ArrayList<>(List.of(cluster.folder().resolve("hollow").toString()));
    cluster.layout().catalog().forEach(member -> arguments.add(member.toString()));
    String name = "file-nodes-" + (nodesOf.size() + 1);
    var host = new SideProcess(cluster, name, options, HollowHost.class, arguments);
    nodesOf.put(host, nodes);
    return host;
  }
}
