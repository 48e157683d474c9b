package io.refloat.drill.capacity;

import static io.refloat.drill.stage.Units.millis;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.members.Team;
import io.refloat.drill.stage.Effort;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Remote;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.InspectReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Offers the shape's mix of requests at one rate after another, lets the cluster drain after each,
 * and checks every answer. The limit of the processes that send the load counts too.
 *
 * @param remote the cluster, unless the drill is to start its own
 */
public record CapacityDrill(
    Shape shape, int clients, Duration stepLength, NodeOptions options, Optional<Remote> remote)
    implements Drill {
  /**
   * The highest rate that was held, and every one that was tried, in order.
   *
   * @param clients of each member
   * @param evicted servers that were declared dead meanwhile, which spoils the later steps
   */
  public record Figures(
      int highestWritesPerS,
      int servers,
      int members,
      int clients,
      long evicted,
      List<String> options,
      List<Step> steps) {}

  /** One rate, and the latency of its requests from when they were due. */
  public record Step(
      int writesPerS, boolean held, double p50Ms, double p99Ms, long failed, Effort servers) {}

  private record Terms(Duration stepLength) {}

  public CapacityDrill {
    if (stepLength.toSeconds() < 1) {
      throw new IllegalArgumentException("a step takes at least a second");
    }
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    if (remote.isEmpty()) {
      return searchOn(run, start(run));
    }
    LoadPlan plan = shape.load(run.seed(), remote.get().servers()).withClients(clients);
    return remote.get().perform(run, plan, new Terms(stepLength), it -> search(run, it, plan));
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
    try (var stage = new Stage(run, cluster, plan)) {
      return search(run, stage, plan);
    }
  }

  private Findings search(DrillRun run, Session session, LoadPlan plan)
      throws InterruptedException {
    Team team = session.team();
    List<ServerStatus> servers = session.liveServers();
    int first = plan.writesPerSecond() / 2;
    run.step("warming up");
    session.load().offer(first / 2, stepLength.multipliedBy(2));
    var steps = new ArrayList<Step>();
    int highest =
        Capacity.search(
            first,
            rate -> {
              steps.add(offer(run, session, rate));
              return steps.getLast().held();
            });
    run.step("CAPACITY: %,d writes a second".formatted(highest));
    long evicted = team.fromFirst("the evicted", Long.class, () -> session.countGone(servers));
    return new Findings(
        session.verify().acknowledgedWrites(),
        new Figures(
            highest, servers.size(), team.size(), clients, evicted, options.lines(), steps));
  }

  private Step offer(DrillRun run, Session session, int rate) throws InterruptedException {
    run.step("offering %,d writes a second".formatted(rate));
    List<ServerStatus> servers = session.team().isFirst() ? session.liveServers() : List.of();
    List<InspectReply> before = session.inspector().survey(servers);
    Latencies requests = session.load().offer(rate, stepLength);
    List<InspectReply> after = session.inspector().survey(servers);
    var step =
        new Step(
            rate,
            Capacity.isHeld(requests),
            millis(requests.percentile(50)),
            millis(requests.percentile(99)),
            requests.failed(),
            session.team().fromFirst("a step", Effort.class, () -> Effort.between(before, after)));
    run.step(
        "%s: median %.0f ms, p99 %.0f ms, %d failed; %s"
            .formatted(
                step.held() ? "held" : "not held",
                step.p50Ms(),
                step.p99Ms(),
                step.failed(),
                step.servers()));
    return step;
  }
}
