package io.refloat.hbase.admin;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.ShardInfo;
import io.refloat.protocol.admin.ServerLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.UnknownRegionException;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Shards as HBase's regions. A region's id is its shard's, a location's sequence number the shard's
 * epoch, and a server's start code its incarnation.
 */
record Regions(Cluster cluster) {
  /** In order of key. One that is closed or being recovered has no server. */
  List<HRegionLocation> of(TableName table) throws IOException {
    List<HRegionLocation> regions = new ArrayList<>();
    for (ShardInfo shard : cluster.ask(table, Admin::shards)) {
      RegionInfo region =
          RegionInfoBuilder.newBuilder(table)
              .setStartKey(shard.start().toByteArray())
              .setEndKey(shard.end().toByteArray())
              .setRegionId(shard.id())
              .build();
      ServerLocation server = shard.server();
      regions.add(
          new HRegionLocation(
              region,
              server == null
                  ? null
                  : ServerName.valueOf(server.getAddress(), server.getIncarnation()),
              shard.epoch()));
    }
    return regions;
  }

  List<HRegionLocation> all() throws IOException {
    List<HRegionLocation> regions = new ArrayList<>();
    for (TableName table : cluster.tables().keySet()) {
      regions.addAll(of(table));
    }
    return regions;
  }

  /** By its full or its encoded name. Only the full one says in which table to look. */
  RegionInfo named(byte[] name) throws IOException {
    boolean isFull = Bytes.contains(name, (byte) ',');
    return (isFull ? of(RegionInfo.getTable(name)) : all())
        .stream()
            .map(HRegionLocation::getRegion)
            .filter(
                it -> Arrays.equals(name, isFull ? it.getRegionName() : it.getEncodedNameAsBytes()))
            .findAny()
            .orElseThrow(() -> new UnknownRegionException(Bytes.toStringBinary(name)));
  }

  static ByteString startOf(RegionInfo region) {
    return ByteString.copyFrom(region.getStartKey());
  }
}
