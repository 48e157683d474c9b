package io.refloat.drill.storage;

import io.refloat.drill.DrillRun;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The disks that a drill has corrupted and not yet replaced. A node may refuse to run on one, and
 * then gets a new disk as it would from an operator.
 */
public final class CorruptDisks {
  private static final double SHARE_OF_FILES = 0.5;

  private final DrillRun run;
  private final LocalCluster cluster;
  private final Set<Node> corrupt = new LinkedHashSet<>();
  private int refused;

  public CorruptDisks(DrillRun run, LocalCluster cluster) {
    this.run = run;
    this.cluster = cluster;
  }

  /** Half of the time the bytes rot under file nodes that keep running, and so stay witnesses. */
  public static boolean rotsWhileRunning(List<Node> victims, RandomGenerator random) {
    return random.nextBoolean() && victims.stream().allMatch(n -> n.role() == Role.FILE_NODE);
  }

  /** The victims must be dead or paused. */
  public void corrupt(List<Node> victims, RandomGenerator random) throws IOException {
    for (Node victim : victims) {
      cluster.disk(victim).corrupt(SHARE_OF_FILES, random);
    }
    corrupt.addAll(victims);
  }

  public List<Node> nodes() {
    return List.copyOf(corrupt);
  }

  /** Notes that the drill has wiped them all. */
  public void replaced() {
    corrupt.clear();
  }

  /** Gives new disks to {@code refusing}, which have exited. */
  public void replaceRefused(List<Node> refusing) throws IOException {
    for (Node node : refusing) {
      cluster.disk(node).wipe();
      corrupt.remove(node);
      refused++;
    }
  }

  /** How many disks a node would not run on. */
  public int refused() {
    return refused;
  }

  /** Starts whatever is down, and returns once the cluster serves. */
  public void bringUp() throws IOException, InterruptedException {
    while (true) {
      try {
        cluster.up(run::progress);
        return;
      } catch (IllegalStateException e) {
        List<Node> refusing = cluster.dead();
        if (refusing.isEmpty() || !corrupt.containsAll(refusing)) {
          throw e;
        }
        run.step("replacing a corrupt disk: " + e.getMessage());
        replaceRefused(refusing);
      }
    }
  }
}
