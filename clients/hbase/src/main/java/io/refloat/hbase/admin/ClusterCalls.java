package io.refloat.hbase.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.admin.Automation;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.admin.ShardSize;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.hbase.ClusterMetrics;
import org.apache.hadoop.hbase.ClusterMetricsBuilder;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.RegionMetricsBuilder;
import org.apache.hadoop.hbase.ServerMetrics;
import org.apache.hadoop.hbase.ServerMetricsBuilder;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.Size;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.VersionInfo;
import org.jspecify.annotations.Nullable;

/**
 * Servers, their metrics, and the cluster's switches. See {@link Admins} for how these are called.
 */
final class ClusterCalls {
  /** HBase's metrics lag as much. */
  private static final Duration METRICS_KEPT = Duration.ofSeconds(3);

  private final Cluster cluster;
  private final Regions regions;

  // Programs ask about each server in turn, and each answer takes all of a table's shards.
  private final Cache<TableName, Map<Long, ShardSize>> shardSizes =
      CacheBuilder.newBuilder().expireAfterWrite(METRICS_KEPT).build();
  private final Cache<TableName, Map<ServerName, List<RegionMetrics>>> metrics =
      CacheBuilder.newBuilder().expireAfterWrite(METRICS_KEPT).build();

  ClusterCalls(Cluster cluster, Regions regions) {
    this.cluster = cluster;
    this.regions = regions;
  }

  static ServerName nameOf(ServerStatus server) {
    return ServerName.valueOf(server.getAddress(), server.getIncarnation());
  }

  static List<ServerStatus> liveServers(Cluster cluster) throws IOException {
    return serversIn(cluster.ask(Admin::status), ServerStatus.State.LIVE);
  }

  static ServerStatus liveServer(Cluster cluster, ServerName name) throws IOException {
    return liveServers(cluster).stream()
        .filter(it -> ServerName.isSameAddress(nameOf(it), name))
        .findAny()
        .orElseThrow(() -> new DoNotRetryIOException("there is no live server " + name));
  }

  private static List<ServerStatus> serversIn(ClusterStatus status, ServerStatus.State state) {
    return status.getServersList().stream().filter(it -> it.getState() == state).toList();
  }

  public ClusterMetrics getClusterMetrics() throws IOException {
    return getClusterMetrics(EnumSet.allOf(ClusterMetrics.Option.class));
  }

  /** It names no master. The version is that of the API which the program has. */
  public ClusterMetrics getClusterMetrics(EnumSet<ClusterMetrics.Option> wanted)
      throws IOException {
    ClusterStatus status = cluster.ask(Admin::status);
    List<ServerStatus> live = serversIn(status, ServerStatus.State.LIVE);
    boolean withRegions = wanted.isEmpty() || wanted.contains(ClusterMetrics.Option.LIVE_SERVERS);
    return ClusterMetricsBuilder.newBuilder()
        .setHBaseVersion(VersionInfo.getVersion())
        .setClusterId(Long.toHexString(status.getClusterId()))
        .setBalancerOn(isOn(Automation.BALANCE, status))
        .setServerNames(live.stream().map(ClusterCalls::nameOf).toList())
        .setDeadServerNames(
            serversIn(status, ServerStatus.State.DEAD).stream().map(ClusterCalls::nameOf).toList())
        .setLiveServerMetrics(withRegions ? metricsOf(live) : Map.of())
        .setMasterInfoPort(-1)
        .build();
  }

  private Map<ServerName, ServerMetrics> metricsOf(List<ServerStatus> servers) throws IOException {
    Map<ServerName, List<RegionMetrics>> hosted = ofAllTables();
    var all = new HashMap<ServerName, ServerMetrics>();
    for (ServerStatus server : servers) {
      ServerName name = nameOf(server);
      all.put(
          name,
          ServerMetricsBuilder.newBuilder(name)
              .setVersion(VersionInfo.getVersion())
              .setRequestCountPerSecond(server.getRequestsPerSecond())
              .setRegionMetrics(hosted.getOrDefault(name, List.of()))
              .build());
    }
    return all;
  }

  public List<RegionMetrics> getRegionMetrics(ServerName server) throws IOException {
    return getRegionMetrics(server, null);
  }

  public List<RegionMetrics> getRegionMetrics(ServerName server, @Nullable TableName table)
      throws IOException {
    return new ArrayList<>(
        (table == null ? ofAllTables() : ofTable(table, server)).getOrDefault(server, List.of()));
  }

  private Map<ServerName, List<RegionMetrics>> ofTable(TableName table, ServerName server)
      throws IOException {
    Optional<RegionListing> listed = RegionListing.toMeasure(cluster.link(), table, server);
    return listed.isPresent() ? measure(table, listed.get().regionsOn(server)) : lately(table);
  }

  private Map<ServerName, List<RegionMetrics>> ofAllTables() throws IOException {
    var all = new HashMap<ServerName, List<RegionMetrics>>();
    for (TableName table : cluster.tables().keySet()) {
      lately(table)
          .forEach(
              (server, its) -> all.computeIfAbsent(server, it -> new ArrayList<>()).addAll(its));
    }
    return all;
  }

  private Map<ServerName, List<RegionMetrics>> lately(TableName table) throws IOException {
    Map<ServerName, List<RegionMetrics>> known = metrics.getIfPresent(table);
    if (known == null) {
      known = measure(table, regions.of(table));
      metrics.put(table, known);
    }
    return known;
  }

  private Map<Long, ShardSize> sizesOf(TableName table) throws IOException {
    Map<Long, ShardSize> known = shardSizes.getIfPresent(table);
    if (known == null) {
      known = new HashMap<>();
      for (ShardSize size : cluster.ask(table, Admin::shardSizes)) {
        known.put(size.getShardId(), size);
      }
      shardSizes.put(table, known);
    }
    return known;
  }

  private Map<ServerName, List<RegionMetrics>> measure(
      TableName table, List<HRegionLocation> locations) throws IOException {
    Map<Long, ShardSize> sizes = sizesOf(table);
    var byServer = new HashMap<ServerName, List<RegionMetrics>>();
    for (HRegionLocation location : locations) {
      ShardSize size =
          sizes.getOrDefault(location.getRegion().getRegionId(), ShardSize.getDefaultInstance());
      byServer
          .computeIfAbsent(location.getServerName(), it -> new ArrayList<>())
          .add(
              RegionMetricsBuilder.newBuilder(location.getRegion().getRegionName())
                  .setStoreFileCount(size.getFiles())
                  // Spark leaves out a region of size 0, and the latest writes are not yet counted.
                  .setStoreFileSize(megabytes(Math.max(size.getStoredBytes(), 1)))
                  .setMemStoreSize(megabytes(size.getUnflushedBytes()))
                  .build());
    }
    return byServer;
  }

  /** Rounded up to whole ones, as HBase's are. */
  private static Size megabytes(long bytes) {
    return new Size(Math.ceil(bytes / (double) (1 << 20)), Size.Unit.MEGABYTE);
  }

  public boolean isBalancerEnabled() throws IOException {
    return isOn(Automation.BALANCE, cluster.ask(Admin::status));
  }

  public boolean isSplitEnabled() throws IOException {
    return isOn(Automation.SPLIT, cluster.ask(Admin::status));
  }

  public boolean isMergeEnabled() throws IOException {
    return isOn(Automation.MERGE, cluster.ask(Admin::status));
  }

  public boolean balancerSwitch(boolean on, boolean waits) throws IOException {
    return turn(Automation.BALANCE, on);
  }

  public boolean splitSwitch(boolean on, boolean waits) throws IOException {
    return turn(Automation.SPLIT, on);
  }

  public boolean mergeSwitch(boolean on, boolean waits) throws IOException {
    return turn(Automation.MERGE, on);
  }

  /** Says how it was before. */
  private boolean turn(Automation automation, boolean on) throws IOException {
    boolean before = isOn(automation, cluster.ask(Admin::status));
    cluster.ask(admin -> admin.run(OperationRequest.switchAutomation(automation, on)));
    return before;
  }

  private static boolean isOn(Automation automation, ClusterStatus status) {
    return status.getAutomationsList().stream()
        .noneMatch(
            it ->
                it.getAutomation() == automation
                    && (it.getOffByOperator() || it.getOffByConfiguration()));
  }

  public boolean isMasterInMaintenanceMode() {
    return false;
  }
}
