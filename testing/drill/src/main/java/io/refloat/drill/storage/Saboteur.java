package io.refloat.drill.storage;

import io.refloat.drill.DrillRun;
import io.refloat.drill.storage.Fault.Harm;
import io.refloat.drill.storage.Fault.Target;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.NodeDisk;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Harms a cluster, one fault at a time, and heals it after each.
 *
 * <p>The fault model allows one bad disk among a file's copies between repairs. So before it spoils
 * a disk, it waits until the catalog says that all is repaired, and holds it to its word.
 * Corruption lies hidden until somebody reads it, so corrupt disks stay in use through the crashes
 * and pauses that follow, and are replaced before any other disk is spoilt.
 */
final class Saboteur {
  private static final Duration CALM = Duration.ofMillis(500);

  private final DrillRun run;
  private final LocalCluster cluster;
  private final Layout layout;
  private final CatalogWatch catalog;
  private final Timings timings;
  private final SplittableRandom random;

  private final Set<Node> killed = new HashSet<>();
  private final CorruptDisks corrupt;
  private List<Long> bootsBeforeBadDisk = List.of();

  Saboteur(
      DrillRun run,
      LocalCluster cluster,
      CatalogWatch catalog,
      Timings timings,
      SplittableRandom random) {
    this.run = run;
    this.cluster = cluster;
    this.layout = cluster.layout();
    this.catalog = catalog;
    this.timings = timings;
    this.random = random;
    this.corrupt = new CorruptDisks(run, cluster);
  }

  /** Returns when the cluster is whole again, though it may not have repaired everything. */
  void inflict(Fault fault, String place) throws IOException, InterruptedException {
    if (fault.harm() != Harm.KILL && fault.harm() != Harm.PAUSE) {
      replaceCorruptDisks(place);
      run.step(place + ", waiting for repair");
      catalog.awaitRepair(bootsBeforeBadDisk);
    }
    strike(fault, choose(fault.target()), place);
  }

  /** Kills every node, and starts them again. */
  void restartEverything() throws IOException, InterruptedException {
    timings.outageBegins(System.nanoTime());
    kill(layout.nodes());
    heal();
    timings.outageEnds(System.nanoTime());
  }

  int disksRefused() {
    return corrupt.refused();
  }

  private void strike(Fault fault, List<Node> victims, String place)
      throws IOException, InterruptedException {
    run.step(place + ", " + fault + " " + victims);
    timings.faultBegins(fault);
    switch (fault.harm()) {
      case KILL -> {
        if (fault.target() == Target.EVERYTHING) {
          restartEverything();
        } else {
          cutOff(victims, this::kill);
          linger();
        }
      }
      case PAUSE -> {
        cutOff(victims, cluster::pause);
        linger();
      }
      case WIPE -> spoil(victims, NodeDisk::wipe);
      case ROLL_BACK -> {
        whilePaused(victims, NodeDisk::save);
        linger();
        spoil(victims, NodeDisk::rollBack);
      }
      case CORRUPT -> corrupt(victims);
      case RETURN_FIRST_AND_OLD -> returnFirstAndOld(victims);
    }
    heal();
    Thread.sleep(CALM);
  }

  private void corrupt(List<Node> victims) throws IOException, InterruptedException {
    SplittableRandom own = random.split();
    if (CorruptDisks.rotsWhileRunning(victims, own)) {
      cutOff(victims, cluster::pause);
      corrupt.corrupt(victims, own);
      cluster.resume(victims);
    } else {
      spoil(victims, _ -> {});
      corrupt.corrupt(victims, own);
    }
  }

  private void replaceCorruptDisks(String place) throws IOException, InterruptedException {
    List<Node> victims = corrupt.nodes();
    if (!victims.isEmpty()) {
      Target one =
          victims.getFirst().role() == Role.CATALOG ? Target.CATALOG_MEMBER : Target.FILE_NODE;
      strike(new Fault(Harm.WIPE, victims.size() > 1 ? Target.RACK : one), victims, place);
      corrupt.replaced();
    }
  }

  /**
   * The worst order of return. While as many other catalog members as can be spared are paused, the
   * victims' member is needed for every commit. It then forgets those commits, and comes back with
   * only the members that missed them: a majority, in which nobody knows the truth.
   */
  private void returnFirstAndOld(List<Node> victims) throws IOException, InterruptedException {
    List<Node> members = layout.withRole(Role.CATALOG);
    List<Node> laggards =
        shuffled(members).stream()
            .filter(member -> !victims.contains(member))
            .limit(members.size() / 2)
            .toList();
    whilePaused(victims, NodeDisk::save);
    bootsBeforeBadDisk = catalog.bootsOf(victims);
    cutOff(laggards, cluster::pause);
    catalog.awaitAnswer();
    linger();
    timings.outageBegins(System.nanoTime());
    kill(layout.nodes());
    harm(victims, NodeDisk::rollBack);
    cluster.start(Stream.concat(victims.stream(), laggards.stream()).toList());
    linger();
    linger();
    heal();
    timings.outageEnds(System.nanoTime());
  }

  private void spoil(List<Node> victims, DiskHarm harm) throws IOException, InterruptedException {
    bootsBeforeBadDisk = catalog.bootsOf(victims);
    cutOff(victims, this::kill);
    harm(victims, harm);
  }

  private void whilePaused(List<Node> victims, DiskHarm harm)
      throws IOException, InterruptedException {
    cutOff(victims, cluster::pause);
    harm(victims, harm);
    cluster.resume(victims);
  }

  private void harm(List<Node> victims, DiskHarm harm) throws IOException {
    for (Node victim : victims) {
      harm.apply(cluster.disk(victim));
    }
  }

  /** Takes {@code victims} away, and times the catalog's outage if that must cause one. */
  private void cutOff(List<Node> victims, Removal removal) throws InterruptedException {
    List<Node> members = layout.withRole(Role.CATALOG);
    long lost = members.stream().filter(victims::contains).count();
    if (lost <= members.size() / 2 && !victims.contains(catalog.leader())) {
      removal.apply(victims);
      return;
    }
    timings.outageBegins(System.nanoTime());
    removal.apply(victims);
    Thread.startVirtualThread(
        () -> {
          catalog.awaitAnswer();
          timings.outageEnds(System.nanoTime());
        });
  }

  private void kill(List<Node> victims) throws InterruptedException {
    requireNoOtherDeaths();
    killed.addAll(victims);
    cluster.kill(victims);
  }

  private void heal() throws IOException, InterruptedException {
    requireNoOtherDeaths();
    killed.clear();
    corrupt.bringUp();
  }

  private void requireNoOtherDeaths() {
    for (Node node : cluster.dead()) {
      if (!killed.contains(node) && !corrupt.nodes().contains(node)) {
        throw new IllegalStateException(node + " died, and not at the drill's hands");
      }
    }
  }

  private List<Node> choose(Target target) {
    List<Node> members = shuffled(layout.withRole(Role.CATALOG));
    return switch (target) {
      case FILE_NODE -> shuffled(layout.withRole(Role.FILE_NODE)).subList(0, 1);
      case CATALOG_MEMBER -> List.of(random.nextBoolean() ? catalog.leader() : members.getFirst());
      case RACK -> racksOf(members.subList(0, 1));
      case TWO_RACKS -> racksOf(members.subList(0, 2));
      case CATALOG_MAJORITY -> members.subList(0, members.size() / 2 + 1);
      case EVERYTHING -> layout.nodes();
    };
  }

  private List<Node> racksOf(List<Node> nodes) {
    return nodes.stream().flatMap(node -> layout.inRack(node.rack()).stream()).distinct().toList();
  }

  private List<Node> shuffled(List<Node> nodes) {
    var copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }

  /** Well past the stall that a writer is allowed, so that waiting a fault out cannot pass. */
  private void linger() throws InterruptedException {
    Thread.sleep(Duration.ofMillis(random.nextLong(1_000, 3_000)));
  }

  private interface DiskHarm {
    void apply(NodeDisk disk) throws IOException;
  }

  private interface Removal {
    void apply(List<Node> victims) throws InterruptedException;
  }
}
