package io.refloat.drill.falsealarms;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Runs {@code cases}, {@code atOnce} at a time. Each has a cluster that has seen no other alarm.
 */
public record FalseAlarmsDrill(List<FalseAlarm> cases, FalseAlarmsPlan plan, int atOnce)
    implements Drill {
  /**
   * A case that could not finish has no row, and is among the violations.
   *
   * @param targetsMissed the cases whose longest wait was over their target, which is no violation
   */
  public record AlarmTable(
      double longestWaitS,
      long healthyEvicted,
      List<String> targetsMissed,
      List<AlarmResult> cases) {}

  public FalseAlarmsDrill {
    if (atOnce < 1) {
      throw new IllegalArgumentException("at least one case must run at a time");
    }
  }

  @Override
  public Findings run(DrillRun run) throws InterruptedException, ExecutionException {
    var parts = new LinkedHashMap<String, Drill>();
    cases.forEach(it -> parts.put(it.toString(), new AlarmCaseDrill(it, plan)));
    List<Findings> found = run.judgeParts(parts, atOnce);
    List<AlarmResult> rows = found.stream().map(it -> (AlarmResult) it.figures()).toList();
    return new Findings(
        found.stream().mapToLong(Findings::acknowledgedWrites).sum(),
        new AlarmTable(
            rows.stream().mapToDouble(AlarmResult::longestWaitS).max().orElse(0),
            rows.stream().mapToLong(AlarmResult::healthyEvicted).sum(),
            rows.stream().filter(AlarmResult::missedItsTarget).map(AlarmResult::fault).toList(),
            rows));
  }
}
