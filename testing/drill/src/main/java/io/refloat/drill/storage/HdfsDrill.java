package io.refloat.drill.storage;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.stage.StorageClients;
import io.refloat.drill.storage.Fault.Harm;
import io.refloat.drill.storage.Fault.Target;
import io.refloat.drill.storage.workload.Workload;
import io.refloat.environment.Environment;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The {@link StorageDrill}'s workload and checks on HDFS, whose nodes are killed and paused. Disks
 * are not spoilt, since finding and mending those is Hadoop's own work.
 */
public record HdfsDrill(StorageShape shape, int rounds) implements Drill {
  /** On both sides of the two seconds after which the NameNode avoids a silent DataNode. */
  private static final Duration LONGEST_FAULT = Duration.ofSeconds(8);

  private static final Duration CALM = Duration.ofSeconds(2);

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    var random = new SplittableRandom(run.seed());
    LocalCluster cluster = run.startCluster(shape.cluster(), shape.tuning());
    var timings = new Timings();
    try (var workload =
        new Workload(
            Environment.system(),
            shape.load(),
            () -> StorageClients.connect(cluster.layout()),
            timings,
            run.violations())) {
      workload.start(random.split());
      for (Fault fault : schedule(random)) {
        if (run.violations().isEmpty()) {
          run.pass(CALM, "between faults");
          timings.faultBegins(fault);
          inflict(run, cluster, fault, random);
        }
      }
      run.step("letting the writers finish");
      workload.finish();
      timings.stop();
      run.step("killing everything, and reading everything again");
      cluster.kill(cluster.layout().nodes());
      cluster.up(run::progress);
      int reread = workload.verifyEverything(random.split());
      workload.deleteEverything();
      return new Findings(workload.acknowledgedWrites(), timings.figures(reread, 0));
    }
  }

  private List<Fault> schedule(SplittableRandom random) {
    var faults = new ArrayList<Fault>();
    for (int round = 0; round < rounds; round++) {
      for (Target target : Target.values()) {
        // The one NameNode is the majority too.
        if (target != Target.CATALOG_MAJORITY) {
          faults.addAll(List.of(new Fault(Harm.KILL, target), new Fault(Harm.PAUSE, target)));
        }
      }
    }
    Collections.shuffle(faults, random);
    return faults;
  }

  private static void inflict(
      DrillRun run, LocalCluster cluster, Fault fault, SplittableRandom random)
      throws IOException, InterruptedException {
    List<Node> victims = choose(cluster.layout(), fault.target(), random);
    if (fault.harm() == Harm.KILL) {
      cluster.kill(victims);
    } else {
      cluster.pause(victims);
    }
    run.pass(
        Duration.ofMillis(random.nextLong(1_000, LONGEST_FAULT.toMillis())), fault + " " + victims);
    if (!victims.containsAll(cluster.dead())) {
      throw new IllegalStateException(
          "of " + cluster.dead() + ", the drill killed only " + victims);
    }
    cluster.up(run::progress);
  }

  private static List<Node> choose(Layout layout, Target target, SplittableRandom random) {
    var dataNodes = new ArrayList<>(layout.withRole(Role.FILE_NODE));
    Collections.shuffle(dataNodes, random);
    Stream<String> racks = dataNodes.stream().map(Node::rack).distinct();
    return switch (target) {
      case FILE_NODE -> dataNodes.subList(0, 1);
      case CATALOG_MEMBER, CATALOG_MAJORITY -> layout.withRole(Role.CATALOG);
      case RACK -> layout.inRack(racks.findFirst().orElseThrow());
      case TWO_RACKS -> racks.limit(2).flatMap(rack -> layout.inRack(rack).stream()).toList();
      case EVERYTHING -> layout.nodes();
    };
  }
}
