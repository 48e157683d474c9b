package io.refloat.comparison.hbase;

import static io.refloat.comparison.hbase.SampleTable.FAMILY;
import static io.refloat.comparison.hbase.SampleTable.QUALIFIER;

import io.refloat.comparison.requests.SampleRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/** One region, and the numbers of the rows in it that HBase has acknowledged. */
final class TrackedRegion {
  private final int id;
  private final HRegionLocation location;
  private final AtomicInteger nextRow = new AtomicInteger();
  private final BitSet acknowledged = new BitSet();

  TrackedRegion(HRegionLocation location) {
    this.location = location;
    byte[] first = location.getRegion().getStartKey();
    id = first.length == 0 ? 0 : Bytes.toInt(first);
  }

  /** Writes a new row to each listed region in one call, and returns the last row's number. */
  static int write(Table table, List<TrackedRegion> targets) throws IOException {
    int[] rows = targets.stream().mapToInt(region -> region.nextRow.getAndIncrement()).toArray();
    List<Put> puts = new ArrayList<>();
    for (int i = 0; i < rows.length; i++) {
      puts.add(targets.get(i).putOf(rows[i]));
    }
    SampleTable.put(table, puts);
    for (int i = 0; i < rows.length; i++) {
      targets.get(i).acknowledge(rows[i]);
    }
    return rows[rows.length - 1];
  }

  int id() {
    return id;
  }

  RegionInfo info() {
    return location.getRegion();
  }

  /** Its server before the kill. */
  ServerName home() {
    return location.getServerName();
  }

  synchronized BitSet acknowledged() {
    return (BitSet) acknowledged.clone();
  }

  synchronized int lastAcknowledged() {
    return acknowledged.length() - 1;
  }

  boolean readsBack(Table table, int row) throws IOException {
    return isRight(row, table.get(new Get(SampleRows.key(id, row))));
  }

  boolean isRight(int row, Result result) {
    return Arrays.equals(result.getValue(FAMILY, QUALIFIER), value(row));
  }

  private synchronized void acknowledge(int row) {
    acknowledged.set(row);
  }

  private Put putOf(int row) {
    return new Put(SampleRows.key(id, row))
        .addColumn(FAMILY, QUALIFIER, value(row))
        .setDurability(Durability.SYNC_WAL);
  }

  private byte[] value(int row) {
    return SampleRows.value((long) id << 32 | row);
  }
}
