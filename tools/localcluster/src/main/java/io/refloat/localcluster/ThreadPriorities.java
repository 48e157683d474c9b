package io.refloat.localcluster;

import java.util.ArrayList;
import java.util.List;

/**
 * How nice a node's threads are. The collector's keep the process's own priority, since every other
 * thread waits for them. Only lowering a priority needs no privileges.
 *
 * @param work of the threads that run Java
 * @param compilers of the JIT compilers' threads
 */
record ThreadPriorities(int work, int compilers) {
  /** Only Linux gives each thread a niceness of its own. */
  List<String> jvmOptions() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return List.of();
    }
    var options = new ArrayList<String>();
    options.add("-XX:ThreadPriorityPolicy=1");
    options.add("-XX:CompilerThreadPriority=" + compilers);
    for (int level = Thread.MIN_PRIORITY; level <= Thread.MAX_PRIORITY; level++) {
      int niceness = level <= Thread.NORM_PRIORITY ? work : 0;
      options.add("-XX:JavaPriority" + level + "_To_OSPriority=" + niceness);
    }
    return options;
  }
}
