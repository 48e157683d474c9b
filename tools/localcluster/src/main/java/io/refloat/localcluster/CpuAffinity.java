package io.refloat.localcluster;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps each server and file node of a large local cluster on one pair of cores. Left to wander
 * among dozens of processes, its threads would always wake to cold caches, which costs a server
 * half as much again. See journal/decisions/recovery-before-the-command.md.
 *
 * @param cores the numbers of those that this process may use, or none if nodes cannot be pinned
 */
record CpuAffinity(List<Integer> cores) {
  private static final String TASKSET = "/usr/bin/taskset";
  private static final String ALLOWED = "Cpus_allowed_list:";

  static CpuAffinity ofThisProcess() {
    try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
      return status
          .filter(line -> line.startsWith(ALLOWED) && Files.isExecutable(Path.of(TASKSET)))
          .map(line -> parse(line.substring(ALLOWED.length())))
          // Under a quota the cores are shared with strangers, whom a node must be able to leave.
          .filter(it -> it.cores.size() == Machine.current().cores())
          .findAny()
          .orElse(new CpuAffinity(List.of()));
    } catch (IOException notLinux) {
      return new CpuAffinity(List.of());
    }
  }

  /** From the kernel's notation, such as {@code 0-3,8}. */
  static CpuAffinity parse(String list) {
    return new CpuAffinity(
        Splitter.on(',')
            .trimResults()
            .splitToStream(list)
            .map(range -> Lists.transform(Splitter.on('-').splitToList(range), Integer::parseInt))
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList());
  }

  /** The words before a node's command. With under a core for each server, there are none. */
  List<String> prefix(Node node, Layout layout) {
    List<Node> servers = layout.withRole(Role.SERVER);
    int place =
        Stream.concat(servers.stream(), layout.withRole(Role.FILE_NODE).stream())
            .toList()
            .indexOf(node);
    if (place < 0
        || servers.size() < Machine.MANY_NODES
        || servers.size() > cores.size()
        || layout.nodes().size() <= cores.size()) {
      return List.of();
    }
    int first = 2 * (place % (cores.size() / 2));
    return List.of(TASKSET, "-c", cores.get(first) + "," + cores.get(first + 1));
  }
}
