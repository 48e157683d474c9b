package io.refloat.drill.stage;

import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a cluster to one half of this process's processors, and this process to the other. Real
 * clients have machines of their own. On shared processors, the work of making a heavy load would
 * be taken from the cluster, and counted against it.
 */
public final class ProcessorSplit {
  private static final String ALLOWED = "Cpus_allowed_list:";
  private static final Path STATUS = Path.of("/proc/self/status");

  private final List<Integer> all;

  private ProcessorSplit(List<Integer> all) {
    this.all = all;
  }

  /** Does nothing where the system cannot, or there is only one processor. */
  public static ProcessorSplit between(LocalCluster cluster)
      throws IOException, InterruptedException {
    var split = new ProcessorSplit(allowed());
    int half = split.ofCluster();
    if (half > 0) {
      for (Node node : cluster.layout().nodes()) {
        pin(cluster.process(node).orElseThrow().pid(), split.all.subList(0, half));
      }
      pin(ProcessHandle.current().pid(), split.all.subList(half, split.all.size()));
    }
    return split;
  }

  /** How many processors the cluster has to itself, which is zero if they are shared. */
  public int ofCluster() {
    return all.size() / 2;
  }

  /** Gives this process all of them again. */
  public void end() throws IOException, InterruptedException {
    if (ofCluster() > 0) {
      pin(ProcessHandle.current().pid(), all);
    }
  }

  private static List<Integer> allowed() throws IOException {
    if (!Files.exists(STATUS)) {
      return List.of();
    }
    return Files.readAllLines(STATUS).stream()
        .filter(line -> line.startsWith(ALLOWED))
        .flatMap(line -> Stream.of(line.substring(ALLOWED.length()).strip().split(",")))
        .map(range -> List.of(range.split("-")))
        .flatMap(
            ends ->
                IntStream.rangeClosed(
                        Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()))
                    .boxed())
        .toList();
  }

  /** It fails if a thread ends meanwhile, and so is tried until it has been through them all. */
  private static void pin(long pid, List<Integer> processors)
      throws IOException, InterruptedException {
    String list = processors.stream().map(String::valueOf).collect(Collectors.joining(","));
    var command =
        new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", list, "" + pid)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    for (int tries = 0; tries < 10; tries++) {
      if (command.start().waitFor() == 0) {
        return;
      }
    }
    throw new IOException("taskset could not keep process " + pid + " to processors " + list);
  }
}
