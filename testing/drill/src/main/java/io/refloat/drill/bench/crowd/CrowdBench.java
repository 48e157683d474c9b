package io.refloat.drill.bench.crowd;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Puts a catalog of five members among {@code nodes} file nodes and as many servers. Measures what
 * they cost it at rest, and how long a rack's fences take when its file nodes are lost too: alone,
 * with the catalog's leader, and with the leader lost just as the fences begin.
 */
public record CrowdBench(int nodes) implements Drill {
  /** Each takes a dozen sockets with its server, all in this process. */
  private static final int MOST_NODES = 1_500;

  private static final int ROUNDS = 3;

  public CrowdBench {
    if (nodes < Crowd.RACKS || nodes > MOST_NODES) {
      throw new IllegalArgumentException(
          "there can be from %d to %d file nodes, not %d"
              .formatted(Crowd.RACKS, MOST_NODES, nodes));
    }
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException, ExecutionException {
    LocalCluster cluster = run.prepareCluster(ClusterShape.storageOnly(5, 3));
    cluster.launch(cluster.layout().withRole(Role.CATALOG));
    try (var members = new Members(cluster);
        var crowd = new Crowd(nodes, members.addressesOnceLed(), run.violations())) {
      var trials = new Trials(run, members, crowd);
      Trials.Start start = trials.start(nodes);
      Trials.Rest rest = trials.rest();
      var losses = new ArrayList<Trials.Loss>();
      for (int round = 0; round < ROUNDS; round++) {
        for (Trials.LeaderLost leaderLost : Trials.LeaderLost.values()) {
          losses.add(trials.lose(losses.size(), leaderLost));
        }
      }
      return new Findings(0, new Figures(nodes, false, start, rest, losses));
    }
  }

  private record Figures(
      int nodes,
      boolean nodesHoldData,
      Trials.Start start,
      Trials.Rest atRest,
      List<Trials.Loss> rackLosses) {}
}
