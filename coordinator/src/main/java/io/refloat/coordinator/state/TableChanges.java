package io.refloat.coordinator.state;

import io.refloat.coordinator.state.Change.SchemaSpread;
import io.refloat.coordinator.state.Change.TableAdded;
import io.refloat.coordinator.state.Change.TableAltered;
import io.refloat.coordinator.state.Change.TablePublished;
import io.refloat.coordinator.state.Change.TableRemoved;
import io.refloat.coordinator.state.Change.TableRetired;
import io.refloat.environment.ClusterInstant;
import java.util.List;

/** What the changes of a whole table do to the state. */
record TableChanges(ClusterState state) {
  void apply(Change.OfTable change) {
    Table changed =
        switch (change) {
          case TableAdded added -> add(added);
          case TablePublished(var id) -> publish(state.table(id));
          case TableAltered altered -> alter(state.table(altered.table()), altered);
          case SchemaSpread(var id, var micros) ->
              spread(state.table(id), new ClusterInstant(micros, state.time().steps()));
          case TableRetired(var id) -> retire(state.table(id));
          case TableRemoved(var id) -> remove(state.table(id));
        };
    state.touched(changed.name());
  }

  private Table add(TableAdded added) {
    Schema schema = Schema.first(state.nextTableId(), added.name(), added.families());
    int shards = added.splitKeys().size() + 1;
    var table =
        new Table(new Table.Head(schema, schema.version(), Table.Stage.CREATING, 0, shards));
    state.add(table);
    RowKey start = RowKey.UNBOUNDED;
    for (RowKey end : added.splitKeys()) {
      addShard(table, new KeyRange(start, end));
      start = end;
    }
    addShard(table, new KeyRange(start, RowKey.UNBOUNDED));
    return table;
  }

  private void addShard(Table table, KeyRange range) {
    state.add(
        Shard.closed(state.nextShardId(), table.id(), range, Contents.EMPTY, new Goal.Open()));
  }

  private static Table publish(Table table) {
    table.enter(Table.Stage.SERVING);
    return table;
  }

  private static Table alter(Table table, TableAltered altered) {
    table.alter(table.schema().altered(altered.set(), altered.dropped()));
    return table;
  }

  private static Table spread(Table table, ClusterInstant by) {
    table.spread();
    Schema next = table.schema().spreadBy(by);
    if (next.version() != table.schema().version()) {
      table.alter(next);
    }
    return table;
  }

  private Table retire(Table table) {
    table.enter(Table.Stage.DROPPING);
    table.shards().forEach(id -> state.update(state.shard(id).with(new Goal.Discarded())));
    return table;
  }

  private Table remove(Table table) {
    if (!table.isAtRest()) {
      throw new IllegalStateException("a table can be removed only when all of it is at rest");
    }
    List.copyOf(table.shards()).forEach(id -> state.remove(state.shard(id)));
    state.remove(table);
    return table;
  }
}
