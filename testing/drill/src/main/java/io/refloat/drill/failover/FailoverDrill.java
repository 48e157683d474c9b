package io.refloat.drill.failover;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Runs {@code cases}, {@code atOnce} at a time, each on a cluster of its own. New requests come for
 * {@code hold} after the fault.
 */
public record FailoverDrill(List<FailoverCase> cases, Duration hold, int atOnce) implements Drill {
  /** A case that could not finish has no row, and is among the violations. */
  public record FailoverTable(double longestWaitS, long healthyEvicted, List<CaseResult> cases) {}

  public FailoverDrill {
    if (cases.isEmpty() || atOnce < 1) {
      throw new IllegalArgumentException("at least one case must run, and at least one at a time");
    }
  }

  @Override
  public Findings run(DrillRun run) throws InterruptedException, ExecutionException {
    var parts = new LinkedHashMap<String, Drill>();
    cases.forEach(it -> parts.put(it.toString(), new CaseDrill(it, hold)));
    List<Findings> found = run.judgeParts(parts, atOnce);
    List<CaseResult> rows = found.stream().map(it -> (CaseResult) it.figures()).toList();
    return new Findings(
        found.stream().mapToLong(Findings::acknowledgedWrites).sum(),
        new FailoverTable(
            rows.stream().mapToDouble(CaseResult::longestWaitS).max().orElse(0),
            rows.stream().mapToLong(CaseResult::healthyEvicted).sum(),
            rows));
  }
}
