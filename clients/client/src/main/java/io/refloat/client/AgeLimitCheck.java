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
 * Refuses to lower a limit on age, or to restore a backup, while the cluster's time is ahead of
 * this client's clock. Cells would expire early if no shard has seen their writers' clocks: those
 * of another cluster, and those from before version 8. See
 * journal/bugs/timestamps-without-right-clocks.md.
 */
record AgeLimitCheck(Environment environment, long mostLagMicros) {
  /** Fails with {@code INVALID} if the operation must not be submitted. */
  CompletableFuture<?> of(
      SubmitRequest request, Supplier<CompletableFuture<ListTablesReply>> list) {
    Map<String, Long> ages = agesIn(request.getAlterTable());
    if (ages.isEmpty() && !request.hasRestoreBackup()) {
      return CompletableFuture.completedFuture(true);
    }
    return list.get().thenAccept(cluster -> check(request, ages, cluster));
  }

  private static Map<String, Long> agesIn(AlterTable alter) {
    var ages = new HashMap<String, Long>();
    alter.getSetFamiliesList().forEach(it -> ages.put(it.getName(), it.getMaxAgeMicros()));
    alter.getChangeFamiliesList().forEach(it -> ages.put(it.getName(), it.getMaxAgeMicros()));
    ages.values().removeIf(age -> age <= 0);
    return ages;
  }

  private void check(SubmitRequest request, Map<String, Long> ages, ListTablesReply cluster) {
    long lag = cluster.getTimeMicros() - environment.wallMicros();
    if (lag <= mostLagMicros) {
      return;
    }
    if (request.hasRestoreBackup()) {
      throw behind("the restored cells could expire early", lag);
    }
    String table = request.getTable();
    for (TableSummary summary : cluster.getTablesList()) {
      for (FamilySchema family : summary.getSchema().getFamiliesList()) {
        Long age = summary.getSchema().getName().equals(table) ? ages.get(family.getName()) : null;
        if (age != null && (family.getMaxAgeMicros() == 0 || age < family.getMaxAgeMicros())) {
          throw behind(
              "the limit could expire cells of family '%s' early".formatted(family.getName()), lag);
        }
      }
    }
  }

  private static RefloatException behind(String danger, long lagMicros) {
    return RefloatException.invalid(
        "%s, because this client's clock is %d s behind the cluster's time; set whichever clocks are wrong"
            .formatted(danger, lagMicros / 1_000_000));
  }
}
