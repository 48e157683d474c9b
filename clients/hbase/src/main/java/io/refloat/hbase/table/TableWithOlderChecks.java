package io.refloat.hbase.table;

import java.io.IOException;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.filter.CompareFilter.CompareOp;
import org.apache.hadoop.hbase.filter.Filter;

/** HBase's older ways to write after a check, each in terms of a {@link CheckAndMutate}. */
@SuppressWarnings("deprecation")
interface TableWithOlderChecks extends Table {
  @Override
  default CheckAndMutateBuilder checkAndMutate(byte[] row, byte[] family) {
    return new BlockingCheck(this, new CheckParts(row, family));
  }

  @Override
  default CheckAndMutateWithFilterBuilder checkAndMutate(byte[] row, Filter filter) {
    return new BlockingCheck(this, new CheckParts(row, filter));
  }

  @Override
  default boolean checkAndPut(
      byte[] row, byte[] family, byte[] qualifier, CompareOperator operator, byte[] value, Put then)
      throws IOException {
    return checkAndMutate(check(row, family, qualifier, operator, value).build(then)).isSuccess();
  }

  @Override
  default boolean checkAndPut(
      byte[] row, byte[] family, byte[] qualifier, CompareOp operator, byte[] value, Put then)
      throws IOException {
    return checkAndMutate(check(row, family, qualifier, operator, value).build(then)).isSuccess();
  }

  @Override
  default boolean checkAndDelete(
      byte[] row,
      byte[] family,
      byte[] qualifier,
      CompareOperator operator,
      byte[] value,
      Delete then)
      throws IOException {
    return checkAndMutate(check(row, family, qualifier, operator, value).build(then)).isSuccess();
  }

  @Override
  default boolean checkAndDelete(
      byte[] row, byte[] family, byte[] qualifier, CompareOp operator, byte[] value, Delete then)
      throws IOException {
    return checkAndMutate(check(row, family, qualifier, operator, value).build(then)).isSuccess();
  }

  @Override
  default boolean checkAndMutate(
      byte[] row,
      byte[] family,
      byte[] qualifier,
      CompareOperator operator,
      byte[] value,
      RowMutations then)
      throws IOException {
    return checkAndMutate(check(row, family, qualifier, operator, value).build(then)).isSuccess();
  }

  @Override
  default boolean checkAndMutate(
      byte[] row,
      byte[] family,
      byte[] qualifier,
      CompareOp operator,
      byte[] value,
      RowMutations then)
      throws IOException {
    return checkAndMutate(check(row, family, qualifier, operator, value).build(then)).isSuccess();
  }

  /** The two kinds of operator have the same names. */
  private static CheckAndMutate.Builder check(
      byte[] row, byte[] family, byte[] qualifier, Enum<?> operator, byte[] value) {
    return CheckAndMutate.newBuilder(row)
        .ifMatches(family, qualifier, CompareOperator.valueOf(operator.name()), value);
  }
}
