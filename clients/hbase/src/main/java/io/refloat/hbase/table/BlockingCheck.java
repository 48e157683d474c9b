package io.refloat.hbase.table;

import java.io.IOException;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.io.TimeRange;

/** Both older builders of a checkAndMutate, for a blocking table. */
@SuppressWarnings("deprecation")
record BlockingCheck(Table table, CheckParts parts)
    implements Table.CheckAndMutateBuilder, Table.CheckAndMutateWithFilterBuilder {
  @Override
  public BlockingCheck qualifier(byte[] qualifier) {
    parts.setQualifier(qualifier);
    return this;
  }

  @Override
  public BlockingCheck timeRange(TimeRange times) {
    parts.setTimes(times);
    return this;
  }

  @Override
  public BlockingCheck ifNotExists() {
    parts.setTest(CompareOperator.EQUAL, null);
    return this;
  }

  @Override
  public BlockingCheck ifMatches(CompareOperator operator, byte[] value) {
    parts.setTest(operator, value);
    return this;
  }

  @Override
  public boolean thenPut(Put put) throws IOException {
    return table.checkAndMutate(parts.toBuilder().build(put)).isSuccess();
  }

  @Override
  public boolean thenDelete(Delete delete) throws IOException {
    return table.checkAndMutate(parts.toBuilder().build(delete)).isSuccess();
  }

  @Override
  public boolean thenMutate(RowMutations mutations) throws IOException {
    return table.checkAndMutate(parts.toBuilder().build(mutations)).isSuccess();
  }
}
