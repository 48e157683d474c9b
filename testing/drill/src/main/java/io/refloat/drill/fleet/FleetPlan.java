package io.refloat.drill.fleet;

import io.refloat.drill.stage.Shape;
import io.refloat.drill.standin.Churn;
import io.refloat.drill.standin.StandIns;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The size of a {@link FleetDrill}.
 *
 * @param followers the clients that follow the shard map
 * @param withLeaders whether the lost rack has the active coordinator and the catalog's leader
 * @param rest before the loss, in which nodes connect to each other and compile their code
 * @param repair for how long the rack's files are repaired before a second rack is lost, or zero
 *     for neither
 * @param snapshots of the largest table
 * @param backups whether that table is backed up and restored at the end
 * @param churn the least time for which shards are split, merged and moved
 * @param logSnapshots how many of the procedure log must be written meanwhile, of which the first
 *     may have been begun before
 * @param queued operations that wait for a lock during the rest and the loss of the rack
 * @param viewers who have the console open for that time
 * @param onlyRackLoss whether it ends once the rack has been lost
 * @param jvmOptions for the coordinators, after the drill's own
 */
public record FleetPlan(
    int servers,
    int fileNodes,
    int shards,
    int filesPerShard,
    int followers,
    boolean withLeaders,
    Duration rest,
    Duration repair,
    int snapshots,
    boolean backups,
    Duration churn,
    int logSnapshots,
    int queued,
    int viewers,
    boolean onlyRackLoss,
    List<String> jvmOptions) {
  private static final int SHARDS_PER_OTHER_TABLE = 2_500;

  public FleetPlan {
    if (servers < StandIns.RACKS) {
      throw new IllegalArgumentException(
          "a fleet needs a server for each of its " + StandIns.RACKS + " racks, not " + servers);
    }
    if (fileNodes < StandIns.RACKS) {
      throw new IllegalArgumentException(
          "a fleet needs a file node in each rack, not " + fileNodes + " in all");
    }
    if (shards < 2 * servers) {
      throw new IllegalArgumentException(
          "a fleet needs two shards for each server, not " + shards + " in all");
    }
    if (filesPerShard < 1 || snapshots < 0) {
      throw new IllegalArgumentException(
          "a shard has a file or more, and a table 0 snapshots or more");
    }
    if (withLeaders && viewers > 0) {
      throw new IllegalArgumentException("viewers watch one coordinator, so it cannot be lost");
    }
    if (followers < 1) {
      throw new IllegalArgumentException("a fleet needs at least 1 follower, not " + followers);
    }
  }

  /** About the most that the catalog will have. */
  long files() {
    return (long) shards * (filesPerShard + 1 + 2L * snapshots + (backups ? filesPerShard + 3 : 0));
  }

  /** The shards of each table. The busy one is about Tidewell's, and comes first. */
  SequencedMap<String, Integer> tables() {
    int others = Math.max(shards - Shape.FULL.shards(), 0) / SHARDS_PER_OTHER_TABLE;
    var tables = new LinkedHashMap<String, Integer>();
    tables.put(Churn.TABLE, shards - others * SHARDS_PER_OTHER_TABLE);
    for (int i = 1; i <= others; i++) {
      tables.put("table-" + i, SHARDS_PER_OTHER_TABLE);
    }
    return tables;
  }
}
