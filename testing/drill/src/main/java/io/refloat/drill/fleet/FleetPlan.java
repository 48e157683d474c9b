package io.refloat.drill.fleet;

import io.refloat.drill.standin.StandIns;
import java.time.Duration;
import java.util.List;

/**
 * The size of a {@link FleetDrill}.
 *
 * @param followers the clients that follow the shard map
 * @param churn the least time for which shards are split, merged and moved
 * @param snapshots how many must be written meanwhile, of which the first may have been begun
 *     before
 * @param queued operations that wait for a lock during the rest and the loss of the rack
 * @param viewers who have the console open for that time
 * @param jvmOptions for the coordinators, after the drill's own
 */
public record FleetPlan(
    int servers,
    int shards,
    int followers,
    Duration churn,
    int snapshots,
    int queued,
    int viewers,
    List<String> jvmOptions) {
  public FleetPlan {
    if (servers < StandIns.RACKS) {
      throw new IllegalArgumentException(
          "a fleet needs a server for each of its " + StandIns.RACKS + " racks, not " + servers);
    }
    if (shards < 2 * servers) {
      throw new IllegalArgumentException(
          "a fleet needs two shards for each server, not " + shards + " in all");
    }
    if (followers < 1) {
      throw new IllegalArgumentException("a fleet needs at least 1 follower, not " + followers);
    }
  }
}
