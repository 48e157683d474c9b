package io.refloat.hbase.admin;

import io.refloat.client.Admin;
import io.refloat.protocol.Limits;
import io.refloat.protocol.admin.ShardSize;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;

/**
 * Cuts a table's large shards, so that parallel readers get ranges of about equal bytes. A range
 * has {@code refloat.split.bytes}, or else as much as the table's average shard and at least 64 MB.
 */
record EvenRanges(Cluster cluster, TableName table) {
  private static final String BYTES_SETTING = "refloat.split.bytes";
  private static final long USUAL_LEAST_BYTES = 64 << 20;

  /** The first key of each range, in order. No range crosses regions. */
  List<byte[]> startsIn(List<HRegionLocation> regions) throws IOException {
    var bytes = new HashMap<Long, Long>();
    for (ShardSize size : cluster.ask(table, Admin::shardSizes)) {
      bytes.put(size.getShardId(), size.getStoredBytes());
    }
    long average = bytes.values().stream().mapToLong(Long::longValue).sum() / regions.size();
    long wanted =
        cluster.link().settings().getLongBytes(BYTES_SETTING, Math.max(average, USUAL_LEAST_BYTES));
    List<byte[]> starts = new ArrayList<>();
    for (HRegionLocation location : regions) {
      RegionInfo region = location.getRegion();
      starts.add(region.getStartKey());
      long parts =
          Math.round((double) bytes.getOrDefault(region.getRegionId(), 0L) / Math.max(wanted, 1));
      if (parts > 1) {
        starts.addAll(cutsOf(region, (int) Math.min(parts, Limits.MAX_SHARD_PARTS)));
      }
    }
    return starts;
  }

  /** Its shard may have been merged since the regions were listed. */
  private List<byte[]> cutsOf(RegionInfo region, int parts) throws IOException {
    return cluster
        .ask(table, (admin, name) -> admin.cutKeys(name, Regions.startOf(region), parts))
        .stream()
        .filter(key -> !key.equals(Regions.startOf(region)))
        .map(key -> key.toByteArray())
        .filter(region::containsRow)
        .toList();
  }
}
