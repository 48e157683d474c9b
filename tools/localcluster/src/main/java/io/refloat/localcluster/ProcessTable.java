package io.refloat.localcluster;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds and ends a cluster's processes. Each node carries its own folder on its command line, and
 * is known by that. A file of process ids could name a stranger after a reboot, or miss a node
 * whose starter was killed before it wrote the file.
 */
final class ProcessTable {
  private static final Duration LONGEST_SYSTEM_CALL = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(2);

  private ProcessTable() {}

  /** The JVM option which, followed by a node's name, marks that node's process. */
  static String mark(ClusterFolder folder) {
    return "-Drefloat.node=" + folder.nodes() + "/";
  }

  /** The running and paused nodes of the cluster in {@code folder}, by name. */
  static Map<String, OsProcess> scan(ClusterFolder folder) {
    Pattern marked =
        Pattern.compile("/java (?:.* )?" + Pattern.quote(mark(folder)) + "([\\w.-]+) ");
    var found = new LinkedHashMap<String, OsProcess>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      Matcher node = marked.matcher(commandLine(process));
      if (node.find()) {
        found.put(node.group(1), new OsProcess(process));
      }
    }
    return found;
  }

  /**
   * The words that the process was started with. Java's own answer begins with the present name of
   * the program's file instead, which changes when the JDK is updated or moved.
   */
  private static String commandLine(ProcessHandle process) {
    try {
      byte[] words = Files.readAllBytes(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
      return new String(words, Charset.forName(System.getProperty("native.encoding")))
          .replace('\0', ' ');
    } catch (IOException e) {
      return process.info().commandLine().orElse("");
    }
  }

  /** Kills all at one instant, and returns when they are gone. */
  static void kill(Collection<OsProcess> processes) throws InterruptedException {
    processes.forEach(process -> process.signal(OsSignal.KILL));
    if (!await(processes, OsProcess::hasEnded, LONGEST_SYSTEM_CALL)) {
      throw new IllegalStateException("a node was killed and has not ended; is its disk hung?");
    }
  }

  /** Asks all to stop, paused ones too, and kills those that have not after {@code grace}. */
  static void stop(Collection<OsProcess> processes, Duration grace) throws InterruptedException {
    processes.forEach(process -> process.signal(OsSignal.TERMINATE));
    processes.forEach(process -> process.signal(OsSignal.CONTINUE));
    if (!await(processes, OsProcess::hasEnded, grace)) {
      kill(processes);
    }
  }

  /** Stops all at one instant, and returns when none of their threads is in a system call. */
  static void pause(Collection<OsProcess> processes) throws InterruptedException {
    processes.forEach(process -> process.signal(OsSignal.STOP));
    if (!await(processes, OsProcess::isStill, LONGEST_SYSTEM_CALL)) {
      throw new IllegalStateException("a node was paused and has not stopped; is its disk hung?");
    }
  }

  private static boolean await(
      Collection<OsProcess> processes, Predicate<OsProcess> done, Duration limit)
      throws InterruptedException {
    long start = System.nanoTime();
    while (!processes.stream().allMatch(done)) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
