package io.refloat.localcluster;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds and ends a cluster's processes. Each node carries its own folder on its command line, and
 * is known by that. A file of process ids could name a stranger after a reboot, or miss a node
 * whose starter was killed before it wrote the file.
 */
final class ProcessTable {
  private static final Duration LONGEST_DEATH = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(2);

  private ProcessTable() {}

  /** The JVM option which, followed by a node's name, marks that node's process. */
  static String mark(ClusterFolder folder) {
    return "-Drefloat.node=" + folder.nodes() + "/";
  }

  /** The running and paused nodes of the cluster in {@code folder}, by name. */
  static Map<String, OsProcess> scan(ClusterFolder folder) {
    Pattern marked = Pattern.compile("/java " + Pattern.quote(mark(folder)) + "([\\w-]+) ");
    var found = new LinkedHashMap<String, OsProcess>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      Matcher node = marked.matcher(process.info().commandLine().orElse(""));
      if (node.find()) {
        found.put(node.group(1), new OsProcess(process));
      }
    }
    return found;
  }

  /** Kills all at one instant, and returns when they are gone. */
  static void kill(Collection<OsProcess> processes) throws InterruptedException {
    processes.forEach(process -> process.signal(OsSignal.KILL));
    if (!awaitEnd(processes, LONGEST_DEATH)) {
      throw new IllegalStateException("a node was killed and has not ended; is its disk hung?");
    }
  }

  /** Asks all to stop, paused ones too, and kills those that have not after {@code grace}. */
  static void stop(Collection<OsProcess> processes, Duration grace) throws InterruptedException {
    processes.forEach(process -> process.signal(OsSignal.TERMINATE));
    processes.forEach(process -> process.signal(OsSignal.CONTINUE));
    if (!awaitEnd(processes, grace)) {
      kill(processes);
    }
  }

  private static boolean awaitEnd(Collection<OsProcess> processes, Duration limit)
      throws InterruptedException {
    long start = System.nanoTime();
    while (!processes.stream().allMatch(OsProcess::hasEnded)) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
