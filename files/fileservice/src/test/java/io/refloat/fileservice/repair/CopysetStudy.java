package io.refloat.fileservice.repair;

import static java.util.Objects.requireNonNull;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Prints what some number of copysets for each node costs and buys among 600 nodes that hold 90 TB.
 * It is run by hand, with the command in journal/decisions/storage-copysets.md.
 */
final class CopysetStudy {
  private static final int NODES = 600;
  private static final int RACKS = 15;
  private static final int FILES = 1_500_000;
  private static final long FILE_BYTES = 60_000_000;
  private static final int POWER_CUTS = 200_000;

  private final ModelFleet fleet;
  private final RandomGenerator random;

  private CopysetStudy(ModelFleet fleet, RandomGenerator random) {
    this.fleet = fleet;
    this.random = random;
  }

  /** Takes the copysets for each node, which is 0 for none. */
  public static void main(String[] arguments) {
    Simulation.run(
        1,
        simulation -> {
          int perNode = Integer.parseInt(arguments[0]);
          try (var fleet = new ModelFleet(simulation.driver(), NODES, RACKS, perNode)) {
            new CopysetStudy(fleet, simulation.random()).run();
          }
        });
  }

  private void run() throws InterruptedException {
    fleet.write(FILES, FILE_BYTES);
    report("new", Duration.ZERO);
    List<NodeRecord> all = liveNodes();
    // The 2 GB of log of each of 40 servers, in segments of 16 MB.
    List<List<String>> logs =
        Stream.generate(() -> fleet.place(all, _ -> true)).limit(40 * 128).toList();
    fleet.setRackAlive(0, false);
    reportBlackout(logs);
    long start = System.nanoTime();
    report("a rack repaired", fleet.awaitWhole());
    print("  which took this process %.0f s", (System.nanoTime() - start) / 1e9);
    fleet.setRackAlive(0, true);
    report("the rack refilled", fleet.settle());
    fleet.setAlive(1, false);
    report("a node repaired", fleet.awaitWhole());
    fleet.setAlive(NODES + 1, true);
    report("its successor filled", fleet.settle());
  }

  private void report(String stage, Duration took) {
    Set<Set<String>> groups = fleet.groupsInUse();
    LongSummaryStatistics disks = fleet.disks();
    print(
        "%s: %d s, %.2f TB copied; %d groups; a power cut loses data %.3f%% of the time; disks at %.2f to %.2f of the mean",
        stage,
        took.toSeconds(),
        fleet.fetches.takeBytes() / 1e12,
        groups.size(),
        100 * chanceOfLoss(groups),
        disks.getMin() / disks.getAverage(),
        disks.getMax() / disks.getAverage());
  }

  /** If one live node in a hundred never returns. */
  private double chanceOfLoss(Set<Set<String>> groups) {
    List<NodeRecord> live = liveNodes();
    int losses = 0;
    for (int cut = 0; cut < POWER_CUTS; cut++) {
      List<String> lost =
          random
              .ints(0, live.size())
              .distinct()
              .limit(NODES / 100)
              .mapToObj(live::get)
              .map(NodeRecord::name)
              .toList();
      losses += holdsAnyOf(lost, groups) ? 1 : 0;
    }
    return (double) losses / POWER_CUTS;
  }

  private static boolean holdsAnyOf(List<String> lost, Set<Set<String>> groups) {
    for (int a = 0; a < lost.size(); a++) {
      for (int b = 0; b < a; b++) {
        for (int c = 0; c < b; c++) {
          if (groups.contains(Set.of(lost.get(a), lost.get(b), lost.get(c)))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** While the rack is dead, and before anything stands in for it. */
  private void reportBlackout(List<List<String>> logs) {
    List<NodeRecord> all = List.copyOf(fleet.state().nodes().all());
    print(
        "the busiest node reads %.2f of the mean of the dead logs",
        busiest(logs.stream().map(this::oneLive).toList()));
    var written = new ArrayList<List<String>>();
    int outside = 0;
    for (int i = 0; i < 200_000; i++) {
      written.add(fleet.place(all, _ -> true));
      // A spare avoids one more rack, and its writer here suspects one node in twenty.
      Predicate<NodeRecord> allowed =
          node -> !node.rack().equals("rack-1") && node.name().hashCode() % 20 != 0;
      outside += fleet.state().copysets().contains(fleet.place(all, allowed)) ? 0 : 1;
    }
    print(
        "the busiest node takes %.2f of the mean of new writes; %d spares of 200000 found no copyset",
        busiest(written), outside);
  }

  private List<String> oneLive(List<String> holders) {
    List<String> live =
        holders.stream()
            .filter(it -> requireNonNull(fleet.state().nodes().named(it)).alive())
            .toList();
    return List.of(live.get(random.nextInt(live.size())));
  }

  private double busiest(List<List<String>> work) {
    var counts = new HashMap<String, Integer>();
    work.forEach(nodes -> nodes.forEach(node -> counts.merge(node, 1, Integer::sum)));
    var all = counts.values().stream().mapToInt(it -> it).summaryStatistics();
    return all.getMax() / ((double) all.getSum() / liveNodes().size());
  }

  private List<NodeRecord> liveNodes() {
    return fleet.state().nodes().all().stream().filter(NodeRecord::alive).toList();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void print(String format, Object... figures) {
    System.out.println(format.formatted(figures));
  }
}
