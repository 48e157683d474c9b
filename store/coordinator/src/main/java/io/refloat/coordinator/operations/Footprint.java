package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TableTotals;

/**
 * What a table takes of the coordinator's room.
 *
 * @param shards as {@link TableState#weight}
 * @param familyBytes as {@link TableTotals#familyBytes}
 */
public record Footprint(String table, long shards, long familyBytes) {
  static Footprint of(TableState table) {
    return new Footprint(table.schema().name(), table.weight(), bytesOf(table.schema()));
  }

  static Footprint of(Snapshot source, String table) {
    return new Footprint(table, source.totals().shardWeight(), bytesOf(source.head().schema()));
  }

  Footprint plus(long moreShards, long moreBytes) {
    return new Footprint(table, shards + moreShards, familyBytes + moreBytes);
  }

  private static long bytesOf(TableDescriptor schema) {
    return TableTotals.bytesOf(schema.families()) + schema.settings().bytes();
  }
}
