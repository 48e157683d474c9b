package io.refloat.hbase.mapping;

import io.refloat.client.ColumnTest;
import io.refloat.client.ColumnTest.Comparison;
import io.refloat.client.Times;
import java.util.Optional;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** HBase's comparisons of a column's value, in the form that servers evaluate. */
public final class ColumnTests {
  private ColumnTests() {}

  /**
   * Tests the newest version in {@code times}, whose value is on the left of the operator. Empty if
   * servers have no such test.
   */
  public static Optional<ColumnTest> of(
      byte[] family,
      byte @Nullable [] qualifier,
      CompareOperator operator,
      byte @Nullable [] value,
      TimeRange times) {
    if (operator == CompareOperator.NO_OP || times.getMin() == times.getMax()) {
      return Optional.empty();
    }
    ColumnTest test =
        ColumnTest.of(
            Bytes.toString(family),
            KeyValues.wrap(qualifier),
            Comparison.valueOf(operator.name()),
            KeyValues.wrap(value));
    return Optional.of(
        times.isAllTime() ? test : test.within(Times.range(times.getMin(), times.getMax() - 1)));
  }
}
