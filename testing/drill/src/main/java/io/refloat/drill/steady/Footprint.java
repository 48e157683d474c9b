package io.refloat.drill.steady;

import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.Node;
import io.refloat.protocol.control.InspectReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What all servers hold in memory.
 *
 * @param heapBytes of live objects, as their JVMs count them after a full collection
 * @param countedBytes of memory tables, as the servers themselves count them
 */
record Footprint(long heapBytes, long countedBytes, long unflushedEdits) {
  /** A class's line: its rank, instances, bytes and name. Fillers only stand in for dead space. */
  private static final Pattern HISTOGRAM_LINE =
      Pattern.compile("\\s*\\d+:\\s+\\d+\\s+(\\d+)\\s+(?!.*jdk\\.internal\\.vm\\.Filler).*");

  /** Stops each server for a collection, so nothing should be timed meanwhile. */
  static Footprint of(Stage stage) throws IOException, InterruptedException {
    long heapBytes = 0;
    for (Node server : stage.servers()) {
      heapBytes += liveBytes(stage.cluster().process(server).orElseThrow().pid());
    }
    List<InspectReply> servers = stage.servers().stream().map(stage::inspect).toList();
    return new Footprint(
        heapBytes,
        servers.stream().mapToLong(InspectReply::getMemoryTableBytes).sum(),
        servers.stream().mapToLong(InspectReply::getUnflushedEdits).sum());
  }

  Footprint minus(Footprint earlier) {
    return new Footprint(
        heapBytes - earlier.heapBytes,
        countedBytes - earlier.countedBytes,
        unflushedEdits - earlier.unflushedEdits);
  }

  private static long liveBytes(long pid) throws IOException, InterruptedException {
    String program = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process jcmd =
        new ProcessBuilder(program, Long.toString(pid), "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    List<String> lines;
    try (var output = jcmd.inputReader()) {
      lines = output.lines().toList();
    }
    long bytes =
        lines.stream()
            .map(HISTOGRAM_LINE::matcher)
            .filter(Matcher::matches)
            .mapToLong(line -> Long.parseLong(line.group(1)))
            .sum();
    if (jcmd.waitFor() != 0 || bytes == 0) {
      throw new IOException("jcmd cannot measure a heap: " + lines.stream().limit(2).toList());
    }
    return bytes;
  }
}
