package io.refloat.gateway.filter;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.Row;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A filter gives up its processor only when it reports work, so none may go unreported. */
class FilterCostTest {
  private static final String PREFIX = "q".repeat(10_000);
  private static final int CELLS = 100;

  static Stream<Filter> filtersThatCompareQualifiers() {
    return Stream.of(
        FILTERS.qualifier().regex(PREFIX + "100"),
        FILTERS.interleave().filter(FILTERS.pass()).filter(FILTERS.pass()),
        FILTERS.sink(),
        FILTERS.limit().cellsPerColumn(1));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("filtersThatCompareQualifiers")
  void comparingLongQualifiersIsPaidForByTheirLength(Filter filter) {
    List<Cell> cells =
        IntStream.range(100, 100 + CELLS)
            .mapToObj(i -> new Cell("f", ByteString.copyFromUtf8(PREFIX + i), 0, ByteString.EMPTY))
            .toList();
    var meter = new CountingMeter();

    var _ =
        new CompiledFilter(filter.toProto(), new CountingMeter())
            .apply(new Row(ByteString.copyFromUtf8("r"), cells), meter);

    assertThat(meter.steps).isGreaterThan((CELLS - 1L) * PREFIX.length());
  }
}
