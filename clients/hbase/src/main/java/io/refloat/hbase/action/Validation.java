package io.refloat.hbase.action;

import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;

/**
 * The mistakes for which HBase's client throws IllegalArgumentException before it sends anything.
 *
 * @param maxCellBytes no limit unless it is positive
 */
public record Validation(int maxCellBytes) {
  public static Validation of(Configuration settings) {
    return new Validation(settings.getInt("hbase.client.keyvalue.maxsize", 10 << 20));
  }

  public void checkAll(List<? extends Row> actions) {
    actions.forEach(this::check);
  }

  /** Returns the action. */
  public <A extends Row> A check(A action) {
    if (action instanceof Put put) {
      checkPut(put);
    } else if (action instanceof Increment || action instanceof Append) {
      if (((Mutation) action).isEmpty()) {
        throw new IllegalArgumentException(
            "Invalid arguments to " + action + ", zero columns specified");
      }
    } else if (action instanceof RowMutations several) {
      checkAll(several.getMutations());
    } else if (action instanceof CheckAndMutate request) {
      check(request.getAction());
    }
    return action;
  }

  private void checkPut(Put put) {
    if (put.isEmpty()) {
      throw new IllegalArgumentException("No columns to insert");
    }
    for (List<Cell> family : put.getFamilyCellMap().values()) {
      for (Cell cell : family) {
        if (maxCellBytes > 0 && cell.getSerializedSize() > maxCellBytes) {
          throw new IllegalArgumentException("KeyValue size too large");
        }
      }
    }
  }
}
