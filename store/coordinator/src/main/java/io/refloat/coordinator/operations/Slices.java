package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ShardContents;
import io.refloat.coordinator.state.TableState;
import io.refloat.environment.Feature;
import java.util.Iterator;

/**
 * How much of a table one record adds or removes. A recovery may be waiting for the core, which is
 * through a slice in some 20 ms. See journal/decisions/tables-in-slices.md.
 */
final class Slices {
  private static final int SHARDS = 2_048;

  private Slices() {}

  /** Whether the table takes several. */
  static boolean isLarge(ClusterState state, TableState table) {
    return state.allows(Feature.TABLES_IN_SLICES)
        && table.shards().size() > 2
        && (table.shards().size() > SHARDS
            || table.shards().size() + table.files().references() > state.sliceWeight());
  }

  /** How many of the shards with these contents make the next: two at least, if there are two. */
  static int sizeOf(ClusterState state, Iterator<ShardContents> next) {
    int size = 0;
    for (long weight = 0;
        next.hasNext() && size < SHARDS && (size < 2 || weight < state.sliceWeight());
        size++) {
      weight += 1 + next.next().files().size();
    }
    return size;
  }
}
