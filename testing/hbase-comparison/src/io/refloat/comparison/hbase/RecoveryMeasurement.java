package io.refloat.comparison.hbase;

import static io.refloat.comparison.hbase.SampleTable.TABLE;
import static java.lang.System.currentTimeMillis;
import static org.apache.hbase.thirdparty.com.google.common.base.Preconditions.checkState;

import io.refloat.comparison.requests.ProcessorTime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;

/**
 * Kills region servers whose rows are only in their logs, and times the return of their regions.
 */
final class RecoveryMeasurement {
  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final AtomicBoolean killing = new AtomicBoolean();
  private final HBaseCluster cluster;
  private final List<TrackedRegion> regions;
  private final Map<ServerName, List<TrackedRegion>> byServer;

  RecoveryMeasurement(HBaseCluster cluster, List<TrackedRegion> regions) {
    this.cluster = cluster;
    this.regions = regions;
    byServer =
        regions.stream()
            .collect(Collectors.groupingBy(TrackedRegion::home, TreeMap::new, Collectors.toList()));
  }

  void run(HBaseOptions options) throws Exception {
    var data = new RecoveryData(cluster, pool);
    data.fillLogs(List.copyOf(byServer.values()), (long) options.walMb() << 20);
    List<ServerName> spared =
        List.of(
            cluster.hostOf(TableName.META_TABLE_NAME),
            cluster.hostOf(TableName.NAMESPACE_TABLE_NAME));
    List<ServerName> victims = serversOtherThan(spared).subList(0, options.kill());
    settle(victims);
    killAndTime(victims);
    data.verify(regions);
    checkState(cluster.logs().expirations().size() == victims.size(), "a survivor expired too");
  }

  private void settle(List<ServerName> victims) throws IOException, InterruptedException {
    // This keeps the load's write-back out of the measurement.
    new ProcessBuilder("sync").start().waitFor();
    Thread.sleep(3000);
    int flushed = cluster.storeFiles();
    checkState(flushed == 0, "%s store files exist before the kill", flushed);
    checkState(cluster.logs().expirations().isEmpty(), "a server expired before the kill");
    for (ServerName victim : victims) {
      LongSummaryStatistics files = cluster.walLengths(victim);
      System.out.printf(
          "victim %s: %d regions, %d WAL bytes in %d files%n",
          HBaseProcesses.nameOf(victim),
          byServer.get(victim).size(),
          files.getSum(),
          files.getCount());
    }
  }

  private void killAndTime(List<ServerName> victims) throws Exception {
    List<TrackedRegion> lost =
        regions.stream().filter(region -> victims.contains(region.home())).toList();
    Connection connection = connectWithoutRetries();
    List<Future<?>> writers = new ArrayList<>();
    victims.forEach(victim -> writers.add(pool.submit(() -> writeUntilKill(connection, victim))));
    Thread.sleep(1000);
    double ownBefore = ProcessorTime.ownSeconds();
    double machineBefore = ProcessorTime.machineSeconds();
    long killedAt = currentTimeMillis();
    killing.set(true);
    victims.forEach(cluster.processes()::kill);
    for (Future<?> writer : writers) {
      writer.get();
    }
    long[] serving =
        new RegionProbe(connection, pool, killedAt).awaitServing(lost, serversOtherThan(victims));
    double own = ProcessorTime.ownSeconds() - ownBefore;
    double others = ProcessorTime.machineSeconds() - machineBefore - own;
    double seconds = (currentTimeMillis() - killedAt) / 1e3;
    System.out.printf(
        "cores busy during recovery: %.1f this benchmark, %.1f anything else%n",
        own / seconds, others / seconds);
    new RecoveryPrinter(cluster.logs(), killedAt).print(serving);
  }

  /**
   * Single puts run into the kill, so that the last acknowledged writes are only milliseconds old.
   */
  private void writeUntilKill(Connection connection, ServerName victim) {
    var zipf = new ZipfRegions(byServer.get(victim));
    try {
      while (!killing.get()) {
        TrackedRegion.write(connection.getTable(TABLE), zipf.pick(1));
      }
    } catch (IOException e) {
      checkState(killing.get(), "a write failed before the kill: %s", e);
    }
  }

  private Connection connectWithoutRetries() throws IOException {
    var settings = new Configuration(cluster.connection().getConfiguration());
    settings.setInt("hbase.client.retries.number", 0);
    settings.setInt("hbase.client.pause", 5);
    settings.setInt("hbase.ipc.client.failed.servers.expiry", 10);
    return ConnectionFactory.createConnection(settings);
  }

  private List<ServerName> serversOtherThan(List<ServerName> servers) {
    return byServer.keySet().stream().filter(server -> !servers.contains(server)).toList();
  }
}
