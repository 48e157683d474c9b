package io.refloat.coordinator.balancing;

import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** How busy each shard and server has been, round after round. For one thread at a time. */
final class LoadHistory {
  /** A server is overloaded with this many times the average load. */
  static final double OVERLOAD = 1.2;

  /** A shard with less of an average server's load can be balanced as it is. */
  private static final double HOT_SHARE = 0.25;

  private final BalancerSettings settings;
  private final Map<ShardId, Trend> trends = new HashMap<>();
  private Map<IncarnationId, Integer> overloadedRounds = Map.of();
  private long round;

  private static final class Trend {
    double rate;
    int samples;
    int hotRounds;
    int idleRounds;
    long seenInRound;
  }

  LoadHistory(BalancerSettings settings) {
    this.settings = settings;
  }

  void add(ClusterSample sample) {
    round++;
    var totals = new HashMap<IncarnationId, Long>();
    sample
        .loads()
        .forEach(
            (server, report) ->
                totals.put(
                    server,
                    report.values().stream()
                        .mapToLong(ReportedLoads.Load::requestsPerSecond)
                        .sum()));
    double mean =
        sample.servers().stream()
            .mapToLong(it -> totals.getOrDefault(it.incarnation(), 0L))
            .average()
            .orElse(0);
    double limit = Math.max(mean * OVERLOAD, mean + settings.negligibleRate());
    var overloaded = new HashMap<IncarnationId, Integer>();
    totals.forEach(
        (server, total) -> {
          if (total > limit) {
            overloaded.put(server, overloadedRounds.getOrDefault(server, 0) + 1);
          }
        });
    overloadedRounds = overloaded;
    double hotRate = Math.max(settings.splitRate(), mean * HOT_SHARE);
    for (ShardState shard : sample.shards()) {
      Trend trend = trends.computeIfAbsent(shard.id(), _ -> new Trend());
      trend.seenInRound = round;
      ReportedLoads.Load load = sample.loadOf(shard);
      if (load != null) {
        update(trend, load.requestsPerSecond(), hotRate);
      }
    }
    if (trends.size() > sample.shards().size()) {
      trends.values().removeIf(trend -> trend.seenInRound != round);
    }
  }

  /** The plain average at first, and then one in which old rounds fade. */
  private void update(Trend trend, int rate, double hotRate) {
    trend.samples = Math.min(trend.samples + 1, BalancerSettings.ROUNDS_OF_LOAD / 2);
    trend.rate += (rate - trend.rate) / trend.samples;
    trend.hotRounds = rate > hotRate ? trend.hotRounds + 1 : 0;
    trend.idleRounds = rate < settings.idleRate() ? trend.idleRounds + 1 : 0;
  }

  /** Smoothed, in requests a second. */
  double rateOf(ShardId shard) {
    return trendOf(shard).rate;
  }

  boolean staysOverloaded(IncarnationId server) {
    return overloadedRounds.getOrDefault(server, 0) >= BalancerSettings.ROUNDS_OF_LOAD;
  }

  boolean staysHot(ShardId shard) {
    return trendOf(shard).hotRounds >= BalancerSettings.ROUNDS_OF_LOAD;
  }

  boolean staysIdle(ShardId shard) {
    return trendOf(shard).idleRounds >= settings.roundsOfIdleness();
  }

  private Trend trendOf(ShardId shard) {
    return Objects.requireNonNull(trends.get(shard));
  }
}
