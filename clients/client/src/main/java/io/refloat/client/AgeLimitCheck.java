package io.refloat.client;

import io.refloat.environment.Environment;
import io.refloat.protocol.admin.AlterTable;
import io.refloat.protocol.admin.ListTablesReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.TableSummary;
import io.refloat.protocol.table.FamilySchema;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Refuses to lower a limit on age while the cluster's time is ahead of this client's clock. Cells
 * that clients have stamped, or stamp before the limit is in force, would expire early. See
 * journal/bugs/timestamps-without-right-clocks.md.
 */
record AgeLimitCheck(Environment environment, long mostLagMicros) {
  /** Fails with {@code INVALID} if the operation must not be submitted. */
  CompletableFuture<?> of(
      SubmitRequest request, Supplier<CompletableFuture<ListTablesReply>> list) {
    Map<String, Long> ages = agesIn(request.getAlterTable());
    if (ages.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return list.get().thenAccept(cluster -> check(request.getTable(), ages, cluster));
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
    if (lag <= mostLagMicros) {
      return;
    }
    for (TableSummary summary : cluster.getTablesList()) {
      for (FamilySchema family : summary.getSchema().getFamiliesList()) {
        Long age = summary.getSchema().getName().equals(table) ? ages.get(family.getName()) : null;
        if (age != null && (family.getMaxAgeMicros() == 0 || age < family.getMaxAgeMicros())) {
          throw RefloatException.invalid(
              ("the limit could expire cells of family '%s' early, because this client's clock is"
                      + " %d s behind the cluster's time; set whichever clocks are wrong")
                  .formatted(family.getName(), lag / 1_000_000));
        }
      }
    }
  }
}
