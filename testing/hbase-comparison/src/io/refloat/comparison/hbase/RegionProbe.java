package io.refloat.comparison.hbase;

import static io.refloat.comparison.hbase.SampleTable.TABLE;
import static java.lang.System.currentTimeMillis;
import static org.apache.hadoop.hbase.HConstants.CATALOG_FAMILY;
import static org.apache.hadoop.hbase.HConstants.SERVER_QUALIFIER;
import static org.apache.hbase.thirdparty.com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.RegionLocations;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ClusterConnection;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Finds when each lost region serves again: it has taken a write, and read back both that and its
 * last row from before the kill.
 *
 * <p>One poller watches hbase:meta for all of them, since hundreds of clients that retried on their
 * own would slow the recovery.
 */
record RegionProbe(Connection connection, ExecutorService pool, long killedAt) {
  private static final long LIMIT_MILLIS = 300_000;

  /** Returns the milliseconds from the kill until each region served, sorted. */
  long[] awaitServing(List<TrackedRegion> lost, List<ServerName> survivors) throws Exception {
    Map<String, ServerName> byAddress = new HashMap<>();
    survivors.forEach(server -> byAddress.put(server.getAddress().toString(), server));
    List<Future<Long>> probes = new ArrayList<>();
    for (List<TrackedRegion> waiting = lost; !waiting.isEmpty(); Thread.sleep(25)) {
      checkState(elapsed() < LIMIT_MILLIS, "%s regions never came back", waiting.size());
      Result[] rows;
      try {
        rows = readMeta(waiting);
      } catch (IOException e) {
        connection.getRegionLocator(TableName.META_TABLE_NAME).clearRegionLocationCache();
        continue;
      }
      List<TrackedRegion> unassigned = new ArrayList<>();
      for (int i = 0; i < rows.length; i++) {
        TrackedRegion region = waiting.get(i);
        ServerName server =
            byAddress.get(Bytes.toString(rows[i].getValue(CATALOG_FAMILY, SERVER_QUALIFIER)));
        if (server == null) {
          unassigned.add(region);
        } else {
          probes.add(pool.submit(() -> probe(region, server)));
        }
      }
      waiting = unassigned;
    }
    long[] serving = new long[probes.size()];
    for (int i = 0; i < serving.length; i++) {
      serving[i] = probes.get(i).get();
    }
    Arrays.sort(serving);
    return serving;
  }

  private Result[] readMeta(List<TrackedRegion> regions) throws IOException {
    List<Get> gets =
        regions.stream()
            .map(
                region ->
                    new Get(region.info().getRegionName())
                        .addColumn(CATALOG_FAMILY, SERVER_QUALIFIER))
            .toList();
    return connection.getTable(TableName.META_TABLE_NAME).get(gets);
  }

  private long probe(TrackedRegion region, ServerName server)
      throws IOException, InterruptedException {
    int oldRow = region.lastAcknowledged();
    Table table = connection.getTable(TABLE);
    while (true) {
      try {
        // The client's own look-ups share one lock, which would add a second for 300 regions.
        var location = new HRegionLocation(region.info(), server, currentTimeMillis());
        ((ClusterConnection) connection).cacheLocation(TABLE, new RegionLocations(location));
        int newRow = TrackedRegion.write(table, List.of(region));
        checkState(
            region.readsBack(table, newRow) && region.readsBack(table, oldRow),
            "wrong read in region %s",
            region.id());
        return elapsed();
      } catch (IOException e) {
        if (elapsed() > LIMIT_MILLIS) {
          throw e;
        }
      }
      Thread.sleep(10);
    }
  }

  private long elapsed() {
    return currentTimeMillis() - killedAt;
  }
}
