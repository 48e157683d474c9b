package io.refloat.hbase.admin;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.CompactType;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.exceptions.MergeRegionException;
import org.jspecify.annotations.Nullable;

/**
 * Splitting, merging, moving, flushing and compacting. Refloat flushes and compacts whole tables,
 * so to ask for a region or a family is to ask for its table. See {@link Admins} for how these are
 * called.
 */
final class RegionCalls {
  private final Cluster cluster;
  private final Regions regions;

  RegionCalls(Cluster cluster, Regions regions) {
    this.cluster = cluster;
    this.regions = regions;
  }

  public List<RegionInfo> getRegions(TableName table) throws IOException {
    return infosOf(cluster.exists(table) ? regions.of(table) : List.of());
  }

  public List<RegionInfo> getRegions(ServerName server) throws IOException {
    return infosOf(regions.all().stream().filter(it -> server.equals(it.getServerName())).toList());
  }

  private static List<RegionInfo> infosOf(List<HRegionLocation> locations) {
    return new ArrayList<>(locations.stream().map(HRegionLocation::getRegion).toList());
  }

  public Submitted split(TableName table) throws IOException {
    cluster.requireEnabled(table);
    return halve(table, infosOf(regions.of(table)));
  }

  public Submitted split(TableName table, byte @Nullable [] key) throws IOException {
    if (key == null) {
      return split(table);
    }
    cluster.requireEnabled(table);
    return cluster
        .on(table)
        .submit(name -> OperationRequest.splitShard(name, ByteString.copyFrom(key)));
  }

  public Submitted splitRegion(byte[] region) throws IOException {
    return splitRegion(region, null);
  }

  public Submitted splitRegion(byte[] name, byte @Nullable [] key) throws IOException {
    RegionInfo region = regions.named(name);
    if (key == null) {
      return halve(region.getTable(), List.of(region));
    }
    if (!region.containsRow(key)) {
      throw new DoNotRetryIOException(
          "the split key lies outside " + region.getRegionNameAsString());
    }
    return split(region.getTable(), key);
  }

  /** As in HBase, a region with too little in files is flushed, and may stay whole even then. */
  private Submitted halve(TableName table, List<RegionInfo> whole) throws IOException {
    List<Submitted> splits = new ArrayList<>();
    boolean hasFlushed = false;
    for (RegionInfo region : whole) {
      List<ByteString> middle = middleOf(region);
      if (middle.isEmpty() && !hasFlushed) {
        flush(table).await();
        hasFlushed = true;
        middle = middleOf(region);
      }
      for (ByteString key : middle) {
        splits.add(split(table, key.toByteArray()));
      }
    }
    return Submitted.allOf(splits);
  }

  private List<ByteString> middleOf(RegionInfo region) throws IOException {
    return cluster.ask(
        region.getTable(), (admin, name) -> admin.cutKeys(name, Regions.startOf(region), 2));
  }

  public Submitted mergeRegions(byte[] first, byte[] second, boolean forcibly) throws IOException {
    return mergeRegions(List.of(first, second), forcibly);
  }

  public Submitted mergeRegions(byte[][] names, boolean forcibly) throws IOException {
    return mergeRegions(Arrays.asList(names), forcibly);
  }

  /** Not even by force can regions overlap here, so they must be neighbours. */
  public Submitted mergeRegions(List<byte[]> names, boolean forcibly) throws IOException {
    if (names.size() < 2) {
      throw new IllegalArgumentException("Can not merge only " + names.size() + " region");
    }
    List<RegionInfo> merged = new ArrayList<>();
    for (byte[] name : names) {
      merged.add(regions.named(name));
    }
    merged.sort(RegionInfo.COMPARATOR);
    for (int i = 1; i < merged.size(); i++) {
      if (!merged.get(i - 1).isAdjacent(merged.get(i))) {
        throw new MergeRegionException("only neighbouring regions of one table can be merged");
      }
    }
    return new RegionMerge(cluster, regions, merged).submit();
  }

  /** To the server that has the fewest shards, of those that do not have this one. */
  public void move(byte[] name) throws IOException {
    RegionInfo region = regions.named(name);
    List<ServerName> owners =
        regions.of(region.getTable()).stream()
            .filter(it -> it.getRegion().equals(region))
            .map(HRegionLocation::getServerName)
            .toList();
    move(
        region,
        ClusterCalls.liveServers(cluster).stream()
            .filter(it -> !it.getDrained() && !owners.contains(ClusterCalls.nameOf(it)))
            .min(Comparator.comparingInt(ServerStatus::getShards))
            .orElseThrow(
                () -> new DoNotRetryIOException("there is no other server to move it to")));
  }

  public void move(byte[] name, @Nullable ServerName target) throws IOException {
    if (target == null) {
      move(name);
    } else {
      move(regions.named(name), ClusterCalls.liveServer(cluster, target));
    }
  }

  private void move(RegionInfo region, ServerStatus target) throws IOException {
    cluster
        .on(region.getTable())
        .submit(
            table -> OperationRequest.moveShard(table, Regions.startOf(region), target.getName()))
        .await();
  }

  public Submitted flush(TableName table) throws IOException {
    return cluster.on(table).submit(OperationRequest::flushTable);
  }

  public Submitted flush(TableName table, byte[] family) throws IOException {
    return flush(table);
  }

  public Submitted flush(TableName table, List<byte[]> families) throws IOException {
    return flush(table);
  }

  public void flushRegion(byte[] region) throws IOException {
    flush(regions.named(region).getTable()).await();
  }

  public void flushRegion(byte[] region, byte[] family) throws IOException {
    flushRegion(region);
  }

  /** A minor compaction is a hint, which shards do not need: each compacts whenever that pays. */
  public void compact(TableName table) throws IOException {
    cluster.table(table);
  }

  public void compact(TableName table, byte[] family) throws IOException {
    compact(table);
  }

  public void compact(TableName table, CompactType type) throws IOException {
    compact(table);
  }

  public void compact(TableName table, byte[] family, CompactType type) throws IOException {
    compact(table);
  }

  public void compactRegion(byte[] region) throws IOException {
    regions.named(region);
  }

  public void compactRegion(byte[] region, byte[] family) throws IOException {
    compactRegion(region);
  }

  /** As in HBase it does not wait. A program that asks for each region in turn begins only one. */
  public void majorCompact(TableName table) throws IOException {
    if (getCompactionState(table) == CompactionState.NONE) {
      cluster.ask(table, (admin, name) -> admin.submit(OperationRequest.compactTable(name)));
    }
  }

  public void majorCompact(TableName table, byte[] family) throws IOException {
    majorCompact(table);
  }

  public void majorCompact(TableName table, CompactType type) throws IOException {
    majorCompact(table);
  }

  public void majorCompact(TableName table, byte[] family, CompactType type) throws IOException {
    majorCompact(table);
  }

  public void majorCompactRegion(byte[] region) throws IOException {
    majorCompact(regions.named(region).getTable());
  }

  public void majorCompactRegion(byte[] region, byte[] family) throws IOException {
    majorCompactRegion(region);
  }

  /** Of the compactions that were asked for. Those that shards make by themselves do not show. */
  public CompactionState getCompactionState(TableName table) throws IOException {
    cluster.table(table);
    boolean isCompacting =
        cluster.ask(
            table,
            (admin, name) -> admin.operations(true).stream().anyMatch(it -> compacts(it, name)));
    return isCompacting ? CompactionState.MAJOR : CompactionState.NONE;
  }

  public CompactionState getCompactionState(TableName table, CompactType type) throws IOException {
    return getCompactionState(table);
  }

  public CompactionState getCompactionStateForRegion(byte[] region) throws IOException {
    return getCompactionState(regions.named(region).getTable());
  }

  private static boolean compacts(Operation operation, String table) {
    return operation.getKind().equals("compact_table")
        && (operation.getDescription() + ",").startsWith("compact " + table + ",");
  }
}
