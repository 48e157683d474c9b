package io.refloat.comparison.hbase;

import static org.apache.hbase.thirdparty.com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** The one table of both measurements. A key begins with its region's number. */
final class SampleTable {
  static final TableName TABLE = TableName.valueOf("t");
  static final byte[] FAMILY = {'f'};
  static final byte[] QUALIFIER = {'q'};

  private SampleTable() {}

  /** Returns the new table's regions in the order of their keys. */
  static List<TrackedRegion> create(Connection connection, int regions) throws Exception {
    Admin admin = connection.getAdmin();
    admin.createTableAsync(
        TableDescriptorBuilder.newBuilder(TABLE)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
            .setMemStoreFlushSize(1L << 30)
            .build(),
        IntStream.range(1, regions).mapToObj(Bytes::toBytes).toArray(byte[][]::new));
    HBaseCluster.await("the table", () -> admin.isTableAvailable(TABLE));
    List<HRegionLocation> locations = connection.getRegionLocator(TABLE).getAllRegionLocations();
    checkState(locations.size() == regions, "the table has %s regions", locations.size());
    return locations.stream()
        .map(TrackedRegion::new)
        .sorted(Comparator.comparingInt(TrackedRegion::id))
        .toList();
  }

  /** Keeps a lone put off the client's path for batches. */
  static void put(Table table, List<Put> puts) throws IOException {
    if (puts.size() == 1) {
      table.put(puts.get(0));
    } else {
      table.put(puts);
    }
  }
}
