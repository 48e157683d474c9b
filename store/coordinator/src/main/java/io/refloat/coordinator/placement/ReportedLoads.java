package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How busy shards and servers are, as far as the coordinator has heard. */
public final class ReportedLoads {
  /** Below this many requests a second to the average shard, differences are noise. */
  private static final double LEAST_MEAN_RATE = 10;

  private final Map<IncarnationId, LoadReport> reports = new HashMap<>();
  private final Map<IncarnationId, Long> replaying = new HashMap<>();
  private final Map<IncarnationId, Long> logEnds = new HashMap<>();
  private final LoadRanking ranking = new LoadRanking();
  private long totalRate;

  /** What a server has said of one of its shards. */
  public record Load(int requestsPerSecond, long unflushedBytes) {
    static final Load UNKNOWN = new Load(0, 0);
  }

  /** Replaces what is known of a server, at a cost that does not grow with its shards. */
  public void report(IncarnationId server, LoadReport report, ClusterState state) {
    forgetReport(server);
    reports.put(server, report);
    totalRate += report.totalRate();
    ranking.report(server, report, state);
  }

  /** The last report of a server. Any thread may read it. */
  public LoadReport reportOf(IncarnationId server) {
    return reports.getOrDefault(server, LoadReport.NONE);
  }

  /** In proportion to each shard's part of its server's log. With no report all weigh the same. */
  public static List<Long> sharesOfLog(Map<ShardId, Load> report, List<ShardId> shards) {
    return shards.stream()
        .map(it -> 1 + report.getOrDefault(it, Load.UNKNOWN).unflushedBytes())
        .toList();
  }

  /** Notes up to which entry a server's log holds acknowledged edits. */
  public void reportLogEnd(IncarnationId server, long entry) {
    logEnds.merge(server, entry, Math::max);
  }

  /** The least that the server's log must hold: a second witness, beside the storage. */
  public long logEndOf(IncarnationId server) {
    return logEnds.getOrDefault(server, 0L);
  }

  public void forget(IncarnationId server) {
    forgetReport(server);
    logEnds.remove(server);
    ranking.forget(server);
  }

  public LoadRanking ranking() {
    return ranking;
  }

  private void forgetReport(IncarnationId server) {
    totalRate -= reportOf(server).totalRate();
    reports.remove(server);
  }

  /** Adds to the bytes of log that a server is replaying or, if negative, takes from them. */
  public void addReplay(IncarnationId server, long bytes) {
    if (bytes != 0) {
      replaying.merge(server, bytes, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  long bytesBeingReplayed(IncarnationId server) {
    return replaying.getOrDefault(server, 0L);
  }

  public long rateOf(IncarnationId server) {
    return reportOf(server).totalRate();
  }

  /** What its last owner reported. */
  public long rateOf(ShardState shard) {
    return loadOf(shard.server(), shard.id()).requestsPerSecond();
  }

  /** As of the server's last report, which is some seconds old. */
  public long unflushedBytesOf(IncarnationId server, ShardId shard) {
    return loadOf(server, shard).unflushedBytes();
  }

  /** The same for all of its shards together. */
  public long unflushedBytesOf(IncarnationId server) {
    return reportOf(server).totalUnflushedBytes();
  }

  /** The same for each table, over all servers. It adds their reports up anew. */
  public Map<TableId, Long> unflushedBytesOfTables() {
    var sums = new HashMap<TableId, Long>();
    for (LoadReport report : reports.values()) {
      report.unflushedOfTables().forEach((table, bytes) -> sums.merge(table, bytes, Long::sum));
    }
    return sums;
  }

  private Load loadOf(IncarnationId server, ShardId shard) {
    return reportOf(server).getOrDefault(shard, Load.UNKNOWN);
  }

  double meanRate(int shards) {
    return Math.max(LEAST_MEAN_RATE, (double) totalRate / Math.max(shards, 1));
  }
}
