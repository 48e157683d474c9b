package io.refloat.client;

import static io.refloat.environment.clock.ClockLimits.MOST_SKEW_MICROS;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.AlterTable;
import io.refloat.protocol.admin.ListTablesReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.TableSummary;
import io.refloat.protocol.table.FamilySchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Refuses to lower a limit on age over cells that it would expire early. Those are the ones that
 * clients stamped, if the cluster's time is ahead of their clocks, for which this client's stands.
 * See journal/bug-timestamps-without-right-clocks.md.
 */
record AgeLimitCheck(Function<String, Table> tables, Environment environment, Duration timeout) {
  /** Fails with {@code INVALID} if the operation must not be submitted. */
  CompletableFuture<?> of(
      SubmitRequest request, Supplier<CompletableFuture<ListTablesReply>> list) {
    Map<String, Long> ages = agesIn(request.getAlterTable());
    if (ages.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return list.get()
        .thenAcceptAsync(
            cluster -> check(request.getTable(), ages, cluster),
            work -> environment.start("check-ages", work));
  }

  private static Map<String, Long> agesIn(AlterTable alter) {
    var ages = new HashMap<String, Long>();
    alter.getSetFamiliesList().forEach(it -> ages.put(it.getName(), it.getMaxAgeMicros()));
    alter.getChangeFamiliesList().forEach(it -> ages.put(it.getName(), it.getMaxAgeMicros()));
    ages.values().removeIf(age -> age <= 0);
    return ages;
  }

  private void check(String table, Map<String, Long> ages, ListTablesReply cluster) {
    long lag = cluster.getTimeMicros() - environment.wallMicros();
    if (lag <= MOST_SKEW_MICROS) {
      return;
    }
    for (TableSummary summary : cluster.getTablesList()) {
      for (FamilySchema family : summary.getSchema().getFamiliesList()) {
        Long age = summary.getSchema().getName().equals(table) ? ages.get(family.getName()) : null;
        if (age != null
            && (family.getMaxAgeMicros() == 0 || age < family.getMaxAgeMicros())
            && mayHaveYoungCellsOfClients(table, family.getName(), age)) {
          throw RefloatException.invalid(
              ("the limit could expire cells of family '%s' early, because this client's clock is"
                      + " %d s behind the cluster's time; set whichever clocks are wrong")
                  .formatted(family.getName(), lag / 1_000_000));
        }
      }
    }
  }

  private boolean mayHaveYoungCellsOfClients(String table, String family, long ageMicros) {
    var deadline = new Deadline(environment, environment.nanos() + timeout.toNanos());
    Cells young =
        Cells.NEWEST
            .family(family)
            .versions(Integer.MAX_VALUE)
            .since(Math.max(environment.wallMicros() - ageMicros, 0))
            .tellPicked();
    for (Row row : tables.apply(table).scan(Scan.all().select(young).inPieces())) {
      if (deadline.hasPassed() || !row.cells().stream().allMatch(Cell::picked)) {
        return true;
      }
    }
    return false;
  }
}
