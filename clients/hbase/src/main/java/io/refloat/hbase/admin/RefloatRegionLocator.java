package io.refloat.hbase.admin;

import io.refloat.environment.Backoff;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.mapping.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.NoServerForRegionException;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.jspecify.annotations.Nullable;

/** Each shard is a region. The map is kept, since MapReduce asks about every split. */
public final class RefloatRegionLocator implements RegionLocator {
  private static final Backoff WHILE_OFFLINE =
      new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));

  private final Cluster cluster;
  private final TableName table;
  private volatile @Nullable NavigableMap<byte[], HRegionLocation> byStart;

  public RefloatRegionLocator(ClusterLink link, TableName table) {
    cluster = new Cluster(link);
    this.table = table;
  }

  @Override
  public List<HRegionLocation> getAllRegionLocations() throws IOException {
    return new ArrayList<>(reload().values());
  }

  /** Waits for a shard that is offline, since callers count on a server. There are no replicas. */
  @Override
  public HRegionLocation getRegionLocation(byte @Nullable [] row, int replica, boolean reloads)
      throws IOException {
    Environment environment = Environment.system();
    Deadline deadline = Deadline.after(environment, cluster.link().timeout());
    byte[] key = row == null ? HConstants.EMPTY_START_ROW : row;
    NavigableMap<byte[], HRegionLocation> map = reloads ? null : byStart;
    for (int tries = 1; ; tries++, map = null) {
      HRegionLocation found =
          Objects.requireNonNull((map == null ? reload() : map).floorEntry(key)).getValue();
      if (found.getServerName() != null) {
        return found;
      }
      if (deadline.hasPassed()) {
        throw new NoServerForRegionException(
            found.getRegion().getRegionNameAsString() + " is offline");
      }
      try {
        environment.sleep(WHILE_OFFLINE.after(tries));
      } catch (InterruptedException e) {
        throw Failures.toHBase(e, table);
      }
    }
  }

  @Override
  public List<HRegionLocation> getRegionLocations(byte[] row, boolean reloads) throws IOException {
    return new ArrayList<>(List.of(getRegionLocation(row, reloads)));
  }

  /**
   * Parallel readers divide their work by these, so large shards come in {@link EvenRanges parts}.
   */
  @Override
  public Pair<byte[][], byte[][]> getStartEndKeys() throws IOException {
    List<byte[]> bounds = new EvenRanges(cluster, table).startsIn(getAllRegionLocations());
    byte[][] starts = bounds.toArray(byte[][]::new);
    bounds.add(HConstants.EMPTY_END_ROW);
    return new Pair<>(starts, bounds.subList(1, bounds.size()).toArray(byte[][]::new));
  }

  private NavigableMap<byte[], HRegionLocation> reload() throws IOException {
    var map = new TreeMap<byte[], HRegionLocation>(Bytes.BYTES_COMPARATOR);
    new Regions(cluster).of(table).forEach(it -> map.put(it.getRegion().getStartKey(), it));
    byStart = map;
    return map;
  }

  @Override
  public void clearRegionLocationCache() {
    byStart = null;
  }

  @Override
  public TableName getName() {
    return table;
  }

  @Override
  public void close() {}
}
