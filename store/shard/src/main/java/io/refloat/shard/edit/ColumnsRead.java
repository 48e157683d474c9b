package io.refloat.shard.edit;

import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.Mutation;
import java.util.ArrayList;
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
    var columns = new ArrayList<Column>();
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
    return distinct(columns, List.of());
  }

  /** The others, of which it needs only the timestamp. */
  public static List<Column> withoutValues(Change change) {
    var columns = new ArrayList<Column>();
    for (Mutation mutation : change.mutations()) {
      if (mutation instanceof Mutation.PutNewest put) {
        columns.add(put.column());
      } else if (mutation instanceof Mutation.ReadTimestamp read) {
        columns.add(read.column());
      }
    }
    return columns.isEmpty() ? columns : distinct(columns, withValues(change));
  }

  private static List<Column> distinct(List<Column> columns, List<Column> except) {
    if (columns.size() <= 1 && except.isEmpty()) {
      return columns;
    }
    var sorted = new TreeSet<>(COLUMN_ORDER);
    sorted.addAll(columns);
    except.forEach(sorted::remove);
    return List.copyOf(sorted);
  }
}
