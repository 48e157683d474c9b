package io.refloat.coordinator.assignment;

import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When the read leases of dead owners end. The state says only that a shard has such a lease, and
 * how long it is, because no clock outlives a coordinator. Each counts from when it first looks
 * after the fence, which is later and so safe.
 */
public final class LeaseExpiries {
  private static final Duration LEAST_MARGIN = Duration.ofMillis(10);

  private final Environment environment;
  private final Map<ShardId, Long> countedFrom = new HashMap<>();

  public LeaseExpiries(Environment environment) {
    this.environment = environment;
  }

  /** The log of these shards' owner has been fenced, so any earlier count is void. */
  void fenced(List<ShardId> orphans) {
    if (!countedFrom.isEmpty()) {
      orphans.forEach(this::forget);
    }
  }

  /** For a closed shard, which may have to wait for a server. */
  void beginCounting(ShardState shard) {
    var _ = remaining(shard);
  }

  /** How much longer a former owner may answer reads. Its log must have been fenced. */
  Duration remaining(ShardState shard) {
    Duration lease = shard.assignment().formerLease();
    if (lease.isZero()) {
      return Duration.ZERO;
    }
    long from = countedFrom.computeIfAbsent(shard.id(), _ -> environment.nanos());
    Duration left = withMargin(lease).minus(environment.since(from));
    return left.isNegative() ? Duration.ZERO : left;
  }

  /** The margin is for clocks that run at different rates. */
  static Duration withMargin(Duration lease) {
    return lease.isZero() ? lease : lease.plus(lease.dividedBy(16)).plus(LEAST_MARGIN);
  }

  /** The shard's lease is over, or another owner has died and has yet to be fenced. */
  void forget(ShardId shard) {
    countedFrom.remove(shard);
  }
}
