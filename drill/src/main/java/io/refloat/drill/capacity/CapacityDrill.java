package io.refloat.drill.capacity;

import static io.refloat.drill.stage.Units.millis;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Offers the shape's mix of requests at one rate after another, lets the cluster drain after each,
 * and checks every answer. The load comes from this process, whose own limit counts too.
 */
public final class CapacityDrill implements Drill {
  private final Shape shape;
  private final int clients;
  private final Duration stepLength;
  private final NodeOptions options;

  /** The highest rate that was held, and every one that was tried, in order. */
  public record Figures(
      int highestWritesPerS, int clients, List<String> options, List<Step> steps) {}

  /** One rate, and the latency of its requests from when they were due. */
  public record Step(int writesPerS, boolean held, double p50Ms, double p99Ms, long failed) {}

  public CapacityDrill(Shape shape, int clients, Duration stepLength, NodeOptions options) {
    if (stepLength.toSeconds() < 1) {
      throw new IllegalArgumentException("a step takes at least a second");
    }
    this.shape = shape;
    this.clients = clients;
    this.stepLength = stepLength;
    this.options = options;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    return searchOn(run, start(run));
  }

  /** For a drill that goes on with another cluster: this one's nodes are killed at the end. */
  public Figures measureApart(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster = start(run);
    Findings findings = searchOn(run, cluster);
    cluster.kill(cluster.layout().nodes());
    return (Figures) findings.figures();
  }

  private LocalCluster start(DrillRun run) throws IOException, InterruptedException {
    return run.startCluster(run.shapeOr(shape::cluster), options.after(Tuning.DEFAULTS));
  }

  private Findings searchOn(DrillRun run, LocalCluster cluster)
      throws IOException, InterruptedException {
    LoadPlan plan = shape.load(run.seed()).withClients(clients);
    int first = plan.writesPerSecond() / 2;
    try (var stage = new Stage(run, cluster, plan)) {
      run.step("warming up");
      stage.load().offer(first / 2, stepLength.multipliedBy(2));
      var steps = new ArrayList<Step>();
      int highest =
          Capacity.search(
              first,
              rate -> {
                run.step("offering %,d writes a second".formatted(rate));
                steps.add(stepOf(rate, stage.load().offer(rate, stepLength)));
                return steps.getLast().held();
              });
      return new Findings(
          stage.verify().acknowledgedWrites(),
          new Figures(highest, clients, options.lines(), steps));
    }
  }

  private static Step stepOf(int rate, Latencies requests) {
    return new Step(
        rate,
        Capacity.isHeld(requests),
        millis(requests.percentile(50)),
        millis(requests.percentile(99)),
        requests.failed());
  }
}
