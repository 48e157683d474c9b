package io.refloat.drill.stage;

import io.refloat.drill.DrillRun;
import io.refloat.localcluster.CatalogView;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Who leads a local cluster. On HDFS there is no catalog. */
public record Leaders(Node coordinator, Optional<Node> catalog) {
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

  /** Among five members, so many elections miss a given one about once in a million times. */
  private static final int MOST_RESTARTS = 50;

  private static final int MOST_WARM_UPS = 5;

  /** Which of the leaders some nodes hold. */
  public enum Held {
    NEITHER,
    /** The catalog's leader is wherever it happens to be. */
    NOT_THE_COORDINATOR,
    COORDINATOR,
    BOTH;

    public boolean hasTheCoordinator() {
      return this == COORDINATOR || this == BOTH;
    }
  }

  /** Waits until there are leaders. */
  public static Leaders of(Stage stage) throws InterruptedException {
    Layout layout = stage.cluster().layout();
    if (layout.catalog().isEmpty()) {
      return new Leaders(stage.activeCoordinator(), Optional.empty());
    }
    Node leader =
        Stage.awaitValue(
            "the catalog has a leader",
            () ->
                CatalogView.ask(stage.network(), layout.catalog(), ASK_TIMEOUT)
                    .flatMap(view -> layout.nodes().stream().filter(view::isLedBy).findAny()));
    return new Leaders(stage.activeCoordinator(), Optional.of(leader));
  }

  /**
   * Restarts whoever leads from the wrong place, until {@code rack} holds the wanted leaders and no
   * other. Says whether it had to.
   */
  public static boolean place(DrillRun run, Stage stage, List<Node> rack, Held wanted)
      throws IOException, InterruptedException {
    for (int restarts = 0; restarts < MOST_RESTARTS; restarts++) {
      Optional<Node> misplaced = of(stage).misplaced(rack, wanted);
      if (misplaced.isEmpty()) {
        return restarts > 0;
      }
      Node wrong = misplaced.get();
      if (stage.cluster().layout().withRole(wrong.role()).stream()
          .allMatch(peer -> rack.contains(peer) == rack.contains(wrong))) {
        throw new IllegalStateException(
            "the drill needs a %s in %s, and one elsewhere"
                .formatted(wrong.role().label(), rack.getFirst().rack()));
      }
      run.step("restarting " + wrong + ", so that another leads");
      stage.cluster().kill(List.of(wrong));
      Leaders _ = of(stage);
      stage.cluster().up(run::progress);
    }
    throw new IllegalStateException(
        "the leaders were not in place after " + MOST_RESTARTS + " restarts");
  }

  /**
   * The same just before a fault, with another warm-up after any restart. A starved cluster changes
   * its leaders by itself, and the fault would then be of another kind. Says whether it had to
   * restart any.
   */
  public static boolean keepInPlace(
      DrillRun run, Stage stage, List<Node> rack, Held wanted, Duration warmUp)
      throws IOException, InterruptedException {
    int warmUps = 1;
    for (; place(run, stage, rack, wanted); warmUps++) {
      if (warmUps == MOST_WARM_UPS) {
        throw new IllegalStateException("the leaders keep changing, with no fault");
      }
      run.pass(warmUp, "live traffic, now that the leaders are in place again");
    }
    return warmUps > 1;
  }

  /** The first rack, which has a node of every role, or else the last that has a server. */
  public static List<Node> rackFor(Layout layout, Held wanted) {
    int last = Math.min(layout.shape().racks(), layout.shape().servers());
    return layout.inRack("rack-" + (wanted.hasTheCoordinator() ? 1 : last));
  }

  private Optional<Node> misplaced(List<Node> rack, Held wanted) {
    return catalog
        .filter(_ -> wanted != Held.NOT_THE_COORDINATOR)
        .filter(leader -> rack.contains(leader) != (wanted == Held.BOTH))
        .or(
            () ->
                Optional.of(coordinator)
                    .filter(active -> rack.contains(active) != wanted.hasTheCoordinator()));
  }
}
