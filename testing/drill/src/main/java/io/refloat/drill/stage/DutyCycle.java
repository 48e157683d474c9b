package io.refloat.drill.stage;

import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.time.Duration;
import java.util.List;

/** Lets nodes run for only a part of the time, as an exhausted processor quota does. */
public final class DutyCycle {
  private final Thread thread;

  /** Begins at once, with a stop. */
  public DutyCycle(LocalCluster cluster, List<Node> nodes, Duration stopped, Duration running) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("duty-cycle")
            .start(() -> cycle(cluster, nodes, stopped, running));
  }

  /** Returns once the nodes run freely. */
  public void release() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private static void cycle(
      LocalCluster cluster, List<Node> nodes, Duration stopped, Duration running) {
    try {
      while (true) {
        cluster.beginPause(nodes);
        Thread.sleep(stopped);
        cluster.resume(nodes);
        Thread.sleep(running);
      }
    } catch (InterruptedException e) {
      cluster.resume(nodes);
    }
  }
}
