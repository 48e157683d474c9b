package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How busy shards and servers are, as far as the coordinator has heard. */
public final class ReportedLoads {
  /** Below this many requests a second to the average shard, differences are noise. */
  private static final double LEAST_MEAN_RATE = 10;

  private final Map<IncarnationId, Report> reports = new HashMap<>();
  private final Map<IncarnationId, Long> replaying = new HashMap<>();
  private final Map<IncarnationId, Long> logEnds = new HashMap<>();
  private final LoadRanking ranking = new LoadRanking();
  private long totalRate;

  /** What a server has said of one of its shards. */
  public record Load(int requestsPerSecond, long unflushedBytes) {
    static final Load UNKNOWN = new Load(0, 0);
  }

  private record Report(Map<ShardId, Load> shards, long total, long unflushedBytes) {}

  /** Replaces what is known of a server by the load on each of its shards. */
  public void report(IncarnationId server, Map<ShardId, Load> shards) {
    forgetReport(server);
    var report =
        new Report(
            shards,
            shards.values().stream().mapToLong(Load::requestsPerSecond).sum(),
            shards.values().stream().mapToLong(Load::unflushedBytes).sum());
    reports.put(server, report);
    totalRate += report.total();
  }

  /** The last report of a server, which nobody changes, so that any thread may read it. */
  public Map<ShardId, Load> reportOf(IncarnationId server) {
    Report report = reports.get(server);
    return report == null ? Map.of() : Collections.unmodifiableMap(report.shards());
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
    Report old = reports.remove(server);
    totalRate -= old == null ? 0 : old.total();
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
    Report report = reports.get(server);
    return report == null ? 0 : report.total();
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
    Report report = reports.get(server);
    return report == null ? 0 : report.unflushedBytes();
  }

  private Load loadOf(IncarnationId server, ShardId shard) {
    Report report = reports.get(server);
    return report == null ? Load.UNKNOWN : report.shards().getOrDefault(shard, Load.UNKNOWN);
  }

  double meanRate(int shards) {
    return Math.max(LEAST_MEAN_RATE, (double) totalRate / Math.max(shards, 1));
  }
}
