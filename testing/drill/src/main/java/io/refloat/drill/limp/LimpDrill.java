package io.refloat.drill.limp;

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
public record LimpDrill(List<Limp> cases, CasePlan plan) implements Drill {
  /** A case that could not finish has no row, and is among the violations. */
  public record LimpTable(List<LimpResult> cases) {}

  /**
   * What one case cost. None of it is a violation.
   *
   * @param healthyEvicted servers other than the victim
   * @param victimShardsBefore of the load's table; null for a file node
   * @param victimShardsAfter the same, just before the fault ended
   * @param evictions each time that a server was declared dead, with the reason
   */
  public record LimpResult(
      String fault,
      @JsonUnwrapped Impact impact,
      long healthyEvicted,
      @Nullable Integer victimShardsBefore,
      @Nullable Integer victimShardsAfter,
      List<String> evictions) {}

  @Override
  public Findings run(DrillRun run) throws InterruptedException, ExecutionException {
    var parts = new LinkedHashMap<String, Drill>();
    cases.forEach(it -> parts.put(it.toString(), new LimpCaseDrill(it, plan)));
    List<Findings> found = run.judgeParts(parts, 1);
    return new Findings(
        found.stream().mapToLong(Findings::acknowledgedWrites).sum(),
        new LimpTable(found.stream().map(it -> (LimpResult) it.figures()).toList()));
  }
}
