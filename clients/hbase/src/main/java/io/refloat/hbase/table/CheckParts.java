package io.refloat.hbase.table;

import java.util.Objects;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.io.TimeRange;
import org.jspecify.annotations.Nullable;

/** What HBase's older builders of a checkAndMutate gather, in any order. */
final class CheckParts {
  private final byte[] row;
  private byte @Nullable [] family;
  private @Nullable Filter filter;
  private byte @Nullable [] qualifier;
  private @Nullable CompareOperator operator;
  private byte @Nullable [] value;
  private @Nullable TimeRange times;

  CheckParts(byte[] row, byte[] family) {
    this.row = Objects.requireNonNull(row, "row is null");
    this.family = Objects.requireNonNull(family, "family is null");
  }

  CheckParts(byte[] row, Filter filter) {
    this.row = Objects.requireNonNull(row, "row is null");
    this.filter = Objects.requireNonNull(filter, "filter is null");
  }

  void setQualifier(byte[] qualifier) {
    this.qualifier = Objects.requireNonNull(qualifier, "qualifier is null");
  }

  void setTimes(TimeRange times) {
    this.times = times;
  }

  void setTest(CompareOperator operator, byte @Nullable [] value) {
    this.operator = Objects.requireNonNull(operator, "compareOp is null");
    this.value = value;
  }

  CheckAndMutate.Builder toBuilder() {
    CheckAndMutate.Builder request = CheckAndMutate.newBuilder(row).timeRange(times);
    if (filter != null) {
      return request.ifMatches(filter);
    }
    Objects.requireNonNull(
        operator, "condition is null: call ifNotExists, ifEquals or ifMatches first");
    return request.ifMatches(family, qualifier, operator, value);
  }
}
