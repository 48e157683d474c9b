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
 * how long it is, because no clock outlives a coordinator. One that did not see the fence counts
 * from when it first looks, which is later and so safe.
 */
public final class LeaseExpiries {
  private static final Duration LEAST_MARGIN = Duration.ofMillis(10);

  private final Environment environment;
  private final Map<ShardId, Long> countedFrom = new HashMap<>();

  public LeaseExpiries(Environment environment) {
    this.environment = environment;
  }

  /** The log of these shards' owner has just been fenced. */
  public void fenced(List<ShardId> orphans) {
    long now = environment.nanos();
    orphans.forEach(shard -> countedFrom.put(shard, now));
  }

  /** How much longer a former owner may answer reads. Its log must have been fenced. */
  Duration remaining(ShardState shard) {
    Duration lease = shard.assignment().formerLease();
    if (lease.isZero()) {
      return Duration.ZERO;
    }
    long from = countedFrom.computeIfAbsent(shard.id(), _ -> environment.nanos());
    // The margin is for clocks that run at different rates.
    Duration left =
        lease.plus(lease.dividedBy(16)).plus(LEAST_MARGIN).minus(environment.since(from));
    return left.isNegative() ? Duration.ZERO : left;
  }

  /** The shard's lease is over, or another owner has died and has yet to be fenced. */
  void forget(ShardId shard) {
    countedFrom.remove(shard);
  }
}
