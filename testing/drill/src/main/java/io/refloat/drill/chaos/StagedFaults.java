package io.refloat.drill.chaos;

import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.shim.Controls;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.StraightTraffic;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Faults that need a whole cluster and an order of events, which a storm would seldom give them.
 * The recorded load goes on, and its record judges them. Each returns how many it has staged.
 */
final class StagedFaults {
  private static final Duration BACK_WITHIN = Duration.ofSeconds(60);
  private static final Duration INSTANT = Duration.ofMillis(300);
  private static final Duration MOMENT = Duration.ofSeconds(1);
  private static final Duration UNTIL_MOUNTED = Duration.ofSeconds(4);

  private final DrillRun run;
  private final Stage stage;
  private final Load load;
  private final LocalCluster cluster;
  private final Layout layout;
  private final Hardware hardware;
  private final Troubles troubles;
  private final RandomGenerator random;

  StagedFaults(
      DrillRun run, Stage stage, Hardware hardware, Troubles troubles, RandomGenerator random) {
    this.run = run;
    this.stage = stage;
    this.hardware = hardware;
    this.troubles = troubles;
    this.random = random;
    load = stage.load();
    cluster = stage.cluster();
    layout = cluster.layout();
  }

  /** Each server in turn, since a lease that outlasts a suspension does so only for an instant. */
  long suspendServers() throws IOException, InterruptedException {
    long suspended = 0;
    for (Node server : stage.servers()) {
      Canaries canaries = plantCanaries();
      StraightTraffic reads;
      try {
        reads = load.readStraightFrom(server.name(), stage.network());
      } catch (IllegalArgumentException _) {
        // It has no shard just now.
        continue;
      }
      Thread.sleep(MOMENT);
      suspend(server, canaries);
      reads.stop();
      suspended++;
    }
    return suspended;
  }

  /**
   * For an instant after waking, its clock still stands and it reaches no other node. So nothing
   * tells it that it was replaced before it has come to the reads that wait for it.
   */
  private void suspend(Node server, Canaries canaries) throws IOException, InterruptedException {
    Controls controls = hardware.controlsOf(server);
    cluster.pause(List.of(server));
    controls.stopMonotonicClock();
    long from = System.nanoTime();
    Fault pause = begin(Harm.PAUSE, List.of(server), Duration.ZERO);
    List<Node> others = layout.nodes().stream().filter(node -> !node.equals(server)).toList();
    var unheard = List.of(new Fault.Loss(List.of(server), others, 100));
    var cut = new Fault(Harm.ONE_WAY_PARTITION, List.of(server), MOMENT, unheard, Duration.ZERO);
    troubles.begin(cut);
    demandService(canaries, "a suspension of " + server);
    Thread.sleep(MOMENT);
    Fault behind =
        begin(Harm.CLOCK_JUMP, List.of(server), Duration.ofNanos(from - System.nanoTime()));
    troubles.end(pause);
    Thread.sleep(INSTANT);
    controls.startMonotonicClock();
    troubles.end(cut);
    Thread.sleep(MOMENT);
    troubles.end(behind);
  }

  /** Three members cannot bear a loss and a restart, so the rack's one then comes back. */
  long keepARackDown() throws IOException, InterruptedException {
    String rack = layout.racks().get(random.nextInt(layout.racks().size()));
    List<Node> away =
        layout.inRack(rack).stream()
            .filter(node -> node.role() != Role.CATALOG || layout.catalog().size() > 3)
            .toList();
    Canaries canaries = plantCanaries();
    long from = load.now();
    Fault cut = begin(Harm.CLUSTER_LOSS, layout.nodes(), Duration.ZERO);
    Fault absence = begin(Harm.KILL, away, Duration.ZERO);
    troubles.end(cut);
    load.excuseOutages(new Window(from, load.now()));
    demandService(canaries, "a power cut that " + away + " did not return from");
    troubles.end(absence);
    return 1;
  }

  /** The machines boot one after another. A member may end itself, and is then started again. */
  long mountLate() throws IOException, InterruptedException {
    Canaries canaries = plantCanaries();
    long from = load.now();
    Fault cut = begin(Harm.CLUSTER_LOSS, layout.nodes(), Duration.ZERO);
    for (Node member : layout.withRole(Role.CATALOG)) {
      cluster.disk(member).unmount();
      cluster.launch(List.of(member));
      Thread.sleep(UNTIL_MOUNTED);
      cluster.disk(member).mount();
    }
    Thread.sleep(UNTIL_MOUNTED);
    troubles.end(cut);
    load.excuseOutages(new Window(from, load.now()));
    demandService(canaries, "a start of the catalog before its disks were mounted");
    return 1;
  }

  private Fault begin(Harm harm, List<Node> victims, Duration amount)
      throws IOException, InterruptedException {
    var fault = new Fault(harm, victims, Duration.ZERO, List.of(), amount);
    run.step("at %.3f s begins %s of %s".formatted(load.now() / 1e9, harm.label(), victims));
    troubles.begin(fault);
    return fault;
  }

  private Canaries plantCanaries() {
    return load.plantCanaries(load.shards().stream().map(Load::rowsOf).toList());
  }

  private void demandService(Canaries canaries, String fault) {
    long from = load.now();
    canaries.awaitBack();
    Duration took = Duration.ofNanos(load.now() - from);
    run.step("the last shard took " + took.toMillis() + " ms");
    if (took.compareTo(BACK_WITHIN) > 0) {
      run.violations()
          .add("a shard was offline for %d s after %s".formatted(took.toSeconds(), fault));
    }
  }
}
