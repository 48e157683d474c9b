package io.refloat.drill.neighbours;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.stage.CasePlan;
import io.refloat.drill.stage.Impact;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Runs {@code cases} one after another, each on a cluster of its own. */
public record NeighboursDrill(List<Neighbour> cases, CasePlan plan, boolean throughGateway)
    implements Drill {
  /** A case that could not finish has no row, and is among the violations. */
  public record NeighboursTable(List<NeighbourResult> cases) {}

  /**
   * What one case cost the other callers. None of it is a violation.
   *
   * @param othersP99Ratio their p99 while the job ran, over that of the calm before
   * @param namedAfterS until {@code refloat top} named the culprit first for good; null if it did
   *     not
   * @param blackoutFromFaultS in the case that loses a rack
   * @param jobPerS its own progress, in rows written, scans or answers
   * @param clusterProcessors that the nodes had to themselves; zero if they shared the load's
   */
  public record NeighbourResult(
      String job,
      double othersP99Ratio,
      @JsonUnwrapped Impact others,
      @Nullable Double namedAfterS,
      @Nullable Double blackoutFromFaultS,
      double jobPerS,
      long healthyEvicted,
      int clusterProcessors) {}

  @Override
  public Findings run(DrillRun run) throws InterruptedException, ExecutionException {
    var parts = new LinkedHashMap<String, Drill>();
    cases.forEach(it -> parts.put(it.toString(), drillOf(it)));
    List<Findings> found = run.judgeParts(parts, 1);
    return new Findings(
        found.stream().mapToLong(Findings::acknowledgedWrites).sum(),
        new NeighboursTable(found.stream().map(it -> (NeighbourResult) it.figures()).toList()));
  }

  private Drill drillOf(Neighbour neighbour) {
    return switch (neighbour) {
      case Neighbour.Alone one -> new NeighbourCaseDrill(one, plan, throughGateway);
      case Neighbour.RackLoss _ -> new RackLossAmidJobs(plan);
    };
  }
}
