package io.refloat.drill.fleet;

import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import io.refloat.localcluster.OsProcess;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.management.MBeanServerConnection;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** Looks into a coordinator's JVM from outside. */
final class Gauges implements AutoCloseable {
  /** Without it the JVM would send us to whatever address its host's name has. */
  static final String JVM_OPTION = "-Djava.rmi.server.hostname=127.0.0.1";

  private final OsProcess process;
  private final JMXConnector connector;
  private final ThreadMXBean threads;
  private final MemoryMXBean memory;
  private final List<GarbageCollectorMXBean> collectors;

  /** What the process has spent so far. */
  record Reading(Duration cpu, Duration core, Duration snapshots, Duration paused, long sent) {}

  @SuppressWarnings("BanJNDI") // the address comes from a process that the drill itself started
  Gauges(OsProcess process) throws IOException, AttachNotSupportedException {
    this.process = process;
    VirtualMachine jvm = VirtualMachine.attach(Long.toString(process.pid()));
    try {
      connector = JMXConnectorFactory.connect(new JMXServiceURL(jvm.startLocalManagementAgent()));
    } finally {
      jvm.detach();
    }
    MBeanServerConnection beans = connector.getMBeanServerConnection();
    threads = ManagementFactory.getPlatformMXBean(beans, ThreadMXBean.class);
    memory = ManagementFactory.getPlatformMXBean(beans, MemoryMXBean.class);
    collectors = ManagementFactory.getPlatformMXBeans(beans, GarbageCollectorMXBean.class);
  }

  Reading read() {
    List<ThreadInfo> all =
        Stream.of(threads.getThreadInfo(threads.getAllThreadIds()))
            .filter(Objects::nonNull)
            .toList();
    return new Reading(
        process.cpuTime(),
        cpuOf("procedure-core", all),
        cpuOf("procedure-snapshots", all),
        Duration.ofMillis(
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum()),
        process.bytesWritten());
  }

  /** Stops the process for a full collection. */
  long liveHeapBytes() {
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  @Override
  public void close() throws IOException {
    connector.close();
  }

  private Duration cpuOf(String name, List<ThreadInfo> all) {
    return Duration.ofNanos(
        all.stream()
            .filter(thread -> thread.getThreadName().equals(name))
            .mapToLong(thread -> Math.max(threads.getThreadCpuTime(thread.getThreadId()), 0))
            .sum());
  }
}
