package io.refloat.drill.chaos;

import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.shim.Controls;
import io.refloat.drill.chaos.shim.Shim;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The clocks, disks and links of a cluster's nodes, as far as this machine lets us get at them. */
public final class Hardware implements AutoCloseable {
  /** Stands, in a {@link Fault.Loss}, for whoever calls a node and is no node itself. */
  public static final Node CLIENTS = new Node("clients", Role.SERVER, "none", Controls.CLIENTS);

  private final Map<Node, Controls> controls = new LinkedHashMap<>();
  private final boolean hasLinks;
  private Map<String, String> environment = Map.of();
  private @Nullable String whyNoShim;

  /** Made before the nodes start. */
  public Hardware(LocalCluster cluster) throws IOException, InterruptedException {
    for (Node node : cluster.layout().nodes()) {
      controls.put(node, new Controls(cluster.workingFolder(node), node.port()));
    }
    // A NameNode sends clients to the address that a DataNode called from, where nobody listens.
    hasLinks = cluster.layout().hdfs().isEmpty();
    Path folder = cluster.folder().resolve("shim");
    try {
      environment = (hasLinks ? Shim.build(folder) : Shim.buildWithoutLinks(folder)).environment();
    } catch (IOException e) {
      whyNoShim = "the fault shim cannot be built: " + e.getMessage();
    }
  }

  /** Starts {@code cluster} afresh, since nodes that are running have not loaded the shim. */
  public static Hardware start(DrillRun run, LocalCluster cluster, Tuning tuning)
      throws IOException, InterruptedException {
    cluster.down();
    var hardware = new Hardware(cluster);
    cluster.tune(tuning.withEnvironment(hardware.environment()));
    cluster.up(run::progress);
    return hardware;
  }

  /** What the nodes must be started with. */
  public Map<String, String> environment() {
    return environment;
  }

  /** Why {@code harm} cannot be done on this machine, if so. Known once the nodes have started. */
  public Optional<String> obstacleTo(Harm harm) {
    if (harm.needsShim() && whyNoShim != null) {
      return Optional.of(whyNoShim);
    }
    if (harm.isOfLinks() && !hasLinks) {
      return Optional.of("the fault shim cannot lose packets on HDFS");
    }
    return controls.values().stream()
        .flatMapToInt(node -> node.linksError().stream())
        .mapToObj(errno -> "the kernel refuses socket filters, with errno " + errno)
        .filter(_ -> harm.isOfLinks())
        .findFirst();
  }

  /**
   * Drops a percentage of the packets between {@code victims} and everybody else, in place of any
   * other fault. Returns once the victims have put that into force.
   */
  public void dropPackets(List<Node> victims, int percent) throws InterruptedException {
    List<Node> others = controls.keySet().stream().filter(it -> !victims.contains(it)).toList();
    List<Fault.Loss> losses = Fault.Loss.around(victims, others, percent);
    suffer(List.of(new Fault(Harm.LOSSY_LINKS, victims, Duration.ZERO, losses, Duration.ZERO)));
    Stage.await(
        "the links of " + victims + " have changed",
        () ->
            obstacleTo(Harm.LOSSY_LINKS).isPresent()
                || victims.stream().allMatch(victim -> controlsOf(victim).linksAreAsWanted()));
    Optional<String> obstacle = obstacleTo(Harm.LOSSY_LINKS);
    if (obstacle.isPresent()) {
      throw new IllegalStateException("packets cannot be dropped: " + obstacle.get());
    }
  }

  /** Makes every node suffer from {@code faults}, and from nothing else. */
  void suffer(Collection<Fault> faults) {
    controls.forEach(
        (node, its) -> {
          its.shiftWallClock(total(faults, Harm.CLOCK_JUMP, node));
          its.slowDisk(
              total(faults, Harm.SLOW_DISK, node).plus(total(faults, Harm.DEAD_DISK, node)));
          its.fillDisk(faults.stream().anyMatch(fault -> fault.hits(Harm.FULL_DISK, node)));
          its.losePackets(lossesOnTheWayTo(node, faults));
          its.rejectCallsTo(portsThatReject(node, faults));
        });
  }

  /** See {@link Controls#limitDisk}. It holds for every node, whatever else they suffer. */
  void limitDisks(long bytes, long freeBytes) {
    controls.values().forEach(node -> node.limitDisk(bytes, freeBytes));
  }

  /** For what no {@link Fault} describes. */
  Controls controlsOf(Node node) {
    return Objects.requireNonNull(controls.get(node));
  }

  /** See {@link Controls#recordAfresh}. */
  void writeBack() throws IOException {
    for (Controls node : controls.values()) {
      node.recordAfresh();
    }
  }

  /** Returns how many unsynced writes {@code dead} lost. */
  int losePower(List<Node> dead, RandomGenerator random) throws IOException {
    int lost = 0;
    for (Map.Entry<Node, Controls> node : controls.entrySet()) {
      lost += dead.contains(node.getKey()) ? node.getValue().losePower(random) : 0;
    }
    return lost;
  }

  /** Leaves nodes that outlive the drill with nothing amiss, and no record that could grow. */
  @Override
  public void close() {
    suffer(List.of());
    limitDisks(0, 0);
    controls.values().forEach(Controls::stopRecording);
  }

  private static Duration total(Collection<Fault> faults, Harm harm, Node node) {
    return faults.stream()
        .filter(fault -> fault.hits(harm, node))
        .map(Fault::amount)
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static Set<Integer> portsThatReject(Node caller, Collection<Fault> faults) {
    return faults.stream()
        .filter(fault -> fault.harm() == Harm.REJECTED_CALLS)
        .flatMap(fault -> fault.losses().stream())
        .filter(calls -> calls.from().contains(caller))
        .flatMap(calls -> calls.to().stream().map(Node::port))
        .collect(Collectors.toSet());
  }

  private static Map<Integer, Integer> lossesOnTheWayTo(Node node, Collection<Fault> faults) {
    var percentByPort = new HashMap<Integer, Integer>();
    faults.stream()
        .filter(fault -> fault.harm() != Harm.REJECTED_CALLS)
        .flatMap(fault -> fault.losses().stream())
        .filter(loss -> loss.to().contains(node))
        .forEach(
            loss ->
                loss.from()
                    .forEach(from -> percentByPort.merge(from.port(), loss.percent(), Math::max)));
    return percentByPort;
  }
}
