package io.refloat.shard.edit;

import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.Mutation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** The columns on whose newest versions a change depends. */
public final class ColumnsRead {
  private static final Comparator<Column> COLUMN_ORDER =
      Comparator.comparing(Column::family)
          .thenComparing(Column::qualifier, Arrays::compareUnsigned);

  private ColumnsRead() {}

  /** Those whose values it needs. */
  public static List<Column> withValues(Change change) {
    var columns = new TreeSet<>(COLUMN_ORDER);
    if (change.condition() instanceof Condition.OnValue condition) {
      columns.add(condition.column());
    }
    for (Mutation mutation : change.mutations()) {
      if (mutation instanceof Mutation.Increment increment) {
        columns.add(increment.column());
      } else if (mutation instanceof Mutation.Append append) {
        columns.add(append.column());
      } else if (mutation instanceof Mutation.ReadValue read) {
        columns.add(read.column());
      }
    }
    return List.copyOf(columns);
  }

  /** The others, of which it needs only the timestamp. */
  public static List<Column> withoutValues(Change change) {
    var columns = new TreeSet<>(COLUMN_ORDER);
    for (Mutation mutation : change.mutations()) {
      if (mutation instanceof Mutation.PutNewest put) {
        columns.add(put.column());
      } else if (mutation instanceof Mutation.ReadTimestamp read) {
        columns.add(read.column());
      }
    }
    if (!columns.isEmpty()) {
      withValues(change).forEach(columns::remove);
    }
    return List.copyOf(columns);
  }
}
