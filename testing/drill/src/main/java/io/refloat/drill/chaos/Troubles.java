package io.refloat.drill.chaos;

import io.refloat.drill.DrillRun;
import io.refloat.drill.storage.CorruptDisks;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults that are in force. They overlap freely, because after every change each node's state
 * is worked out afresh from all of them: a node returns when the last fault that holds it has
 * ended.
 */
public final class Troubles {
  private static final Logger log = LoggerFactory.getLogger(Troubles.class);

  private final DrillRun run;
  private final LocalCluster cluster;
  private final Hardware hardware;
  private final CorruptDisks corrupt;
  private final RandomGenerator random;
  private final List<Fault> inForce = new ArrayList<>();
  private final Set<Node> down = new HashSet<>();
  private long unsyncedWritesLost;
  private Consumer<List<Fault>> listener = _ -> {};

  public Troubles(
      DrillRun run,
      LocalCluster cluster,
      Hardware hardware,
      CorruptDisks corrupt,
      RandomGenerator random) {
    this.run = run;
    this.cluster = cluster;
    this.hardware = hardware;
    this.corrupt = corrupt;
    this.random = random;
  }

  public List<Fault> inForce() {
    return List.copyOf(inForce);
  }

  /** Shows {@code next} the faults that are in force, whenever one begins or ends. */
  void onChange(Consumer<List<Fault>> next) {
    listener = next;
  }

  long unsyncedWritesLost() {
    return unsyncedWritesLost;
  }

  public void begin(Fault fault) throws IOException, InterruptedException {
    inForce.add(fault);
    listener.accept(inForce());
    hardware.suffer(inForce);
    List<Node> victims = fault.victims();
    if (fault.harm().kills()) {
      kill(victims);
    }
    switch (fault.harm()) {
      case POWER_LOSS, CLUSTER_LOSS -> unsyncedWritesLost += hardware.losePower(victims, random);
      case WIPED_DISK -> {
        for (Node victim : victims) {
          cluster.disk(victim).wipe();
        }
      }
      case ROLLED_BACK_DISK -> {
        cluster.pause(victims);
        for (Node victim : victims) {
          cluster.disk(victim).save();
        }
      }
      case CORRUPT_BYTES -> {
        if (CorruptDisks.rotsWhileRunning(victims, random)) {
          cluster.pause(victims);
        } else {
          kill(victims);
        }
        corrupt.corrupt(victims, random);
      }
      default -> {}
    }
    settleProcesses();
  }

  public void end(Fault fault) throws IOException, InterruptedException {
    inForce.remove(fault);
    listener.accept(inForce());
    if (fault.harm() == Harm.ROLLED_BACK_DISK) {
      kill(fault.victims());
      for (Node victim : fault.victims()) {
        cluster.disk(victim).rollBack();
      }
    }
    if (fault.harm() == Harm.DEAD_DISK) {
      kill(fault.victims());
      for (Node victim : fault.victims()) {
        cluster.disk(victim).wipe();
      }
    }
    hardware.suffer(inForce);
    settleProcesses();
  }

  /** Deals with each node that has exited by itself, as a supervisor and an operator would. */
  public void checkForExits() throws IOException, InterruptedException {
    if (noteExits()) {
      settleProcesses();
    }
  }

  private boolean noteExits() throws IOException {
    List<Node> exited = nodes(node -> !down.contains(node) && cluster.process(node).isEmpty());
    for (Node node : exited) {
      down.add(node);
      if (corrupt.nodes().contains(node)) {
        log.info("{} will not run on its corrupt disk, and gets a new one", node);
        corrupt.replaceRefused(List.of(node));
      } else {
        run.violations().add(node + " exited by itself: " + cluster.lastWords(node));
      }
    }
    return !exited.isEmpty();
  }

  private void kill(List<Node> victims) throws IOException, InterruptedException {
    noteExits();
    down.addAll(victims);
    cluster.kill(victims);
  }

  private void settleProcesses() throws IOException, InterruptedException {
    Predicate<Node> paused = node -> suffers(node, harm -> harm == Harm.PAUSE);
    cluster.pause(nodes(paused));
    cluster.resume(nodes(paused.negate()));
    // Nobody would start a node on a disk that is known to be full.
    Predicate<Harm> holdsBack = harm -> harm.kills() || harm == Harm.FULL_DISK;
    List<Node> due = nodes(paused.negate().and(down::contains).and(n -> !suffers(n, holdsBack)));
    if (!due.isEmpty()) {
      cluster.launch(due);
      due.forEach(down::remove);
    }
  }

  private boolean suffers(Node node, Predicate<Harm> kind) {
    return inForce.stream().anyMatch(it -> kind.test(it.harm()) && it.victims().contains(node));
  }

  private List<Node> nodes(Predicate<Node> chosen) {
    return cluster.layout().nodes().stream().filter(chosen).toList();
  }
}
