package io.refloat.shard;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.edit.Draft;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.Cell;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Row;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.Selection;
import io.refloat.shard.read.ReadPlan;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The cells of its row on which a change depends, as they were read under one schema.
 *
 * @param newest of each column that it increments or otherwise reads
 * @param selected by its condition on cells
 */
record Premises(Schema schema, List<Cell> newest, List<Cell> selected) {
  /** More than the largest change's counters and the largest value of a condition take. */
  private static final long MAX_BYTES_READ = 32 << 20;

  /** Reads them, with every edit up to {@code through}, be it durable or not. */
  record Reader(Contents contents, LongSupplier through) {
    Premises read(Change change, Schema schema, ClusterInstant now, ReadScope scope) {
      List<Column> columns = Draft.columnsRead(change);
      List<Cell> newest = List.of();
      if (!columns.isEmpty()) {
        var plan = new ReadPlan(new Selection(List.of(), columns, 1, 0, 0, 0), schema, now);
        newest = cells(change, plan, scope, "the cells to increment are too large to be counters");
      }
      List<Cell> selected = List.of();
      if (change.condition() instanceof Condition.OnCells condition) {
        var plan = new ReadPlan(condition.selection(), schema, now);
        selected = cells(change, plan, scope, "the cells that the condition selects are too large");
      }
      return new Premises(schema, newest, selected);
    }

    private List<Cell> cells(Change change, ReadPlan plan, ReadScope scope, String ifTooLarge) {
      Row row = contents.row(through, change.row(), () -> plan, MAX_BYTES_READ, scope);
      if (row.more()) {
        throw new InvalidRequestException(ifTooLarge);
      }
      return row.cells();
    }
  }

  /** Whether they would be read the same now, given that the row has had no edit since. */
  boolean stillHold(Schema present, ClusterInstant now) {
    return schema.equals(present)
        && Stream.concat(newest.stream(), selected.stream())
            .allMatch(
                it -> it.timestampMicros() >= schema.named(it.column().family()).oldestKept(now));
  }
}
