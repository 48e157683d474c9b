package io.refloat.client;

import com.google.protobuf.ByteString;

/**
 * Compares the newest version of a column with a value, for a {@linkplain
 * RowChange#onlyIf(ColumnTest) condition} or to {@linkplain Cells#inRowsPassing choose rows}. It
 * needs cluster version 11. Immutable: each method returns a changed copy.
 */
public final class ColumnTest {
  /** Of unsigned bytes, with the stored value on the left. */
  public enum Comparison {
    LESS,
    LESS_OR_EQUAL,
    EQUAL,
    NOT_EQUAL,
    GREATER_OR_EQUAL,
    GREATER
  }

  final io.refloat.protocol.data.ColumnTest message;

  private ColumnTest(io.refloat.protocol.data.ColumnTest.Builder message) {
    this.message = message.build();
  }

  /** It fails if the column has no version. */
  public static ColumnTest of(
      String family, ByteString qualifier, Comparison comparison, ByteString value) {
    return new ColumnTest(
        io.refloat.protocol.data.ColumnTest.newBuilder()
            .setColumn(RowChange.column(family, qualifier))
            .setComparison(
                io.refloat.protocol.data.ColumnTest.Comparison.valueOf(comparison.name()))
            .setValue(RowChange.checkedValue(value)));
  }

  /** Tests the newest version in this range, and counts a column with none there as missing. */
  public ColumnTest within(Times times) {
    return new ColumnTest(message.toBuilder().setTimes(times.fixed()));
  }

  /** Passes also if there is no version to test. */
  public ColumnTest orMissing() {
    return new ColumnTest(message.toBuilder().setOrMissing(true));
  }
}
