package io.refloat.hbase.table;

import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.io.TimeRange;

/** Both older builders of a checkAndMutate, for an asynchronous table. */
@SuppressWarnings("deprecation")
record AsyncCheck(AsyncTable<?> table, CheckParts parts)
    implements AsyncTable.CheckAndMutateBuilder, AsyncTable.CheckAndMutateWithFilterBuilder {
  @Override
  public AsyncCheck qualifier(byte[] qualifier) {
    parts.setQualifier(qualifier);
    return this;
  }

  @Override
  public AsyncCheck timeRange(TimeRange times) {
    parts.setTimes(times);
    return this;
  }

  @Override
  public AsyncCheck ifNotExists() {
    parts.setTest(CompareOperator.EQUAL, null);
    return this;
  }

  @Override
  public AsyncCheck ifMatches(CompareOperator operator, byte[] value) {
    parts.setTest(operator, value);
    return this;
  }

  @Override
  public CompletableFuture<Boolean> thenPut(Put put) {
    return table
        .checkAndMutate(parts.toBuilder().build(put))
        .thenApply(CheckAndMutateResult::isSuccess);
  }

  @Override
  public CompletableFuture<Boolean> thenDelete(Delete delete) {
    return table
        .checkAndMutate(parts.toBuilder().build(delete))
        .thenApply(CheckAndMutateResult::isSuccess);
  }

  @Override
  public CompletableFuture<Boolean> thenMutate(RowMutations mutations) {
    return table
        .checkAndMutate(parts.toBuilder().build(mutations))
        .thenApply(CheckAndMutateResult::isSuccess);
  }
}
