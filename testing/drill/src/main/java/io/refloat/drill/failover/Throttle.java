package io.refloat.drill.failover;

import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.time.Duration;
import java.util.List;

/**
 * Lets nodes run for a tenth of the time, as an exhausted processor quota does. No stop is long
 * enough to pass for a death.
 */
final class Throttle {
  private static final Duration STOPPED = Duration.ofMillis(450);
  private static final Duration RUNNING = Duration.ofMillis(50);

  private final Thread thread;

  Throttle(LocalCluster cluster, List<Node> nodes) {
    thread = Thread.ofPlatform().daemon().name("throttle").start(() -> cycle(cluster, nodes));
  }

  /** Returns once the nodes run freely. */
  void release() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private static void cycle(LocalCluster cluster, List<Node> nodes) {
    try {
      while (true) {
        cluster.beginPause(nodes);
        Thread.sleep(STOPPED);
        cluster.resume(nodes);
        Thread.sleep(RUNNING);
      }
    } catch (InterruptedException e) {
      cluster.resume(nodes);
    }
  }
}
