package io.refloat.hbase.admin;

import com.google.protobuf.ByteString;
import io.refloat.environment.Backoff;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.mapping.Failures;
import io.refloat.hbase.mapping.TableNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.NoServerForRegionException;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.util.Pair;
import org.jspecify.annotations.Nullable;

/**
 * Each shard is a region. As in HBase, a location is kept until the connection's own requests have
 * shown it to be outdated, or the program clears it.
 */
public final class RefloatRegionLocator implements RegionLocator {
  private static final Backoff WHILE_OFFLINE =
      new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));

  /** No recovery takes longer. */
  private static final Duration LONGEST_WAIT_OF_A_LISTING = Duration.ofSeconds(70);

  private final Cluster cluster;
  private final TableName table;
  private volatile @Nullable RegionListing kept;

  public RefloatRegionLocator(ClusterLink link, TableName table) {
    cluster = new Cluster(link);
    this.table = table;
  }

  /** Waits for shards that are moving or being recovered, since a planner would skip those. */
  @Override
  public List<HRegionLocation> getAllRegionLocations() throws IOException {
    Duration patience =
        Collections.min(List.of(cluster.link().timeout(), LONGEST_WAIT_OF_A_LISTING));
    Deadline deadline = Deadline.after(Environment.system(), patience);
    RegionListing listing = fetch();
    for (int tries = 1; !listing.isOnline() && !deadline.hasPassed(); tries++) {
      pause(tries);
      listing = listing.withServersOf(fetch());
    }
    kept = listing;
    listing.offerForMeasuring();
    return new ArrayList<>(listing.regions());
  }

  /** Waits for a shard that is offline, since callers count on a server. There are no replicas. */
  @Override
  public HRegionLocation getRegionLocation(byte @Nullable [] row, int replica, boolean reloads)
      throws IOException {
    byte[] key = row == null ? HConstants.EMPTY_START_ROW : row;
    RegionListing listing = kept;
    if (listing != null && !reloads && !listing.isCleared()) {
      HRegionLocation known = listing.regionOf(key);
      if (listing.beginsPlannedRange(key)) {
        return requireOnline(known); // any other region would have no size
      }
      if (known.getServerName() != null && !isOutdated(known, key)) {
        return known;
      }
    }
    Deadline deadline = Deadline.after(Environment.system(), cluster.link().timeout());
    for (int tries = 1; ; pause(tries++)) {
      listing = fetch();
      kept = listing;
      HRegionLocation found = listing.regionOf(key);
      if (found.getServerName() != null || deadline.hasPassed()) {
        return requireOnline(found);
      }
    }
  }

  @Override
  public List<HRegionLocation> getRegionLocations(byte[] row, boolean reloads) throws IOException {
    return new ArrayList<>(List.of(getRegionLocation(row, reloads)));
  }

  /**
   * Whoever plans a job gets large shards in {@link EvenRanges parts}. Others get the shards' own
   * bounds, since those parts vary from call to call, and a partitioner's mappers must agree.
   */
  @Override
  public Pair<byte[][], byte[][]> getStartEndKeys() throws IOException {
    RegionListing listing = kept;
    List<HRegionLocation> regions = new Regions(cluster).of(table);
    RegionListing measured = listing != null && listing.awaitsPlan() ? listing : null;
    var bounds =
        new ArrayList<>(
            measured != null && measured.isRecent()
                ? new EvenRanges(cluster, table).startsIn(regions)
                : regions.stream()
                    .map(HRegionLocation::getRegion)
                    .map(RegionInfo::getStartKey)
                    .toList());
    if (measured != null) {
      measured.plan(bounds);
    } else {
      kept = new RegionListing(cluster.link(), table, regions);
    }
    byte[][] starts = bounds.toArray(byte[][]::new);
    bounds.add(HConstants.EMPTY_END_ROW);
    return new Pair<>(starts, bounds.subList(1, bounds.size()).toArray(byte[][]::new));
  }

  private RegionListing fetch() throws IOException {
    return new RegionListing(cluster.link(), table, new Regions(cluster).of(table));
  }

  private boolean isOutdated(HRegionLocation location, byte[] row) throws IOException {
    return cluster
        .link()
        .client()
        .table(TableNames.toRefloat(table))
        .knowsOtherShardOf(
            ByteString.copyFrom(row), location.getRegion().getRegionId(), location.getSeqNum());
  }

  private static HRegionLocation requireOnline(HRegionLocation location) throws IOException {
    if (location.getServerName() == null) {
      throw new NoServerForRegionException(
          location.getRegion().getRegionNameAsString() + " is offline");
    }
    return location;
  }

  private void pause(int tries) throws IOException {
    try {
      Environment.system().sleep(WHILE_OFFLINE.after(tries));
    } catch (InterruptedException e) {
      throw Failures.toHBase(e, table);
    }
  }

  @Override
  public void clearRegionLocationCache() {
    kept = null;
  }

  @Override
  public TableName getName() {
    return table;
  }

  @Override
  public void close() {}
}
