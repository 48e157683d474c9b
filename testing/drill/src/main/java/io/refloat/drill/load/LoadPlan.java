package io.refloat.drill.load;

import com.google.common.base.Preconditions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The table that a {@link Load} creates, and its traffic.
 *
 * @param rowBytes key and value of a row with one cell
 * @param clients how many take the live requests in turn, each with connections of its own
 * @param historyFile where calls are recorded, at 50 bytes each; null keeps them in the heap
 */
public record LoadPlan(
    long seed,
    String table,
    int shards,
    int writesPerSecond,
    int writesPerRead,
    int rowBytes,
    int clients,
    @Nullable Path historyFile,
    LoadSchema schema) {
  public LoadPlan {
    Preconditions.checkArgument(
        shards > 0 && writesPerSecond > 0 && writesPerRead > 0 && clients > 0,
        "counts must be positive");
  }

  /** Rows of 200 bytes, one read to twenty writes, one client, and a history in the heap. */
  public static LoadPlan of(long seed, int shards, int writesPerSecond) {
    return new LoadPlan(seed, "load", shards, writesPerSecond, 20, 200, 1, null, LoadSchema.PLAIN);
  }

  public LoadPlan withTable(String name) {
    return new LoadPlan(
        seed, name, shards, writesPerSecond, writesPerRead, rowBytes, clients, historyFile, schema);
  }

  /** For a cluster that may have seen this plan before. */
  public LoadPlan withNewTableName() {
    return withTable("drill-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX));
  }

  /** More reads catch more stale answers, so a drill that hunts bugs wants 2 or 3. */
  public LoadPlan withWritesPerRead(int writes) {
    return new LoadPlan(
        seed, table, shards, writesPerSecond, writes, rowBytes, clients, historyFile, schema);
  }

  public LoadPlan withWritesPerSecond(int rate) {
    return new LoadPlan(
        seed, table, shards, rate, writesPerRead, rowBytes, clients, historyFile, schema);
  }

  public LoadPlan withRowBytes(int bytes) {
    return new LoadPlan(
        seed, table, shards, writesPerSecond, writesPerRead, bytes, clients, historyFile, schema);
  }

  public LoadPlan withClients(int count) {
    return new LoadPlan(
        seed, table, shards, writesPerSecond, writesPerRead, rowBytes, count, historyFile, schema);
  }

  public LoadPlan withSchema(LoadSchema other) {
    return new LoadPlan(
        seed, table, shards, writesPerSecond, writesPerRead, rowBytes, clients, historyFile, other);
  }

  /** The key and values of a row that a fill writes. */
  public int bulkRowBytes() {
    return schema.rows() == RowStyle.METRICS ? RowFormat.METRICS_ROW_BYTES : rowBytes;
  }

  public LoadPlan withHistoryFile(Path file) {
    return new LoadPlan(
        seed, table, shards, writesPerSecond, writesPerRead, rowBytes, clients, file, schema);
  }
}
