package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.cloud.bigtable.data.v2.models.RowCell;
import io.grpc.Status;
import io.refloat.client.RowChange;
import io.refloat.protocol.table.Granularity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table that is made through a gateway. */
class MillisecondTableTest extends GranularityTestCase {
  MillisecondTableTest() {
    super(Granularity.MILLIS);
  }

  @Test
  void itReportsMillisecondsAndTakesNothingFinerFromAnyClient() {
    assertThat(reportedGranularity()).isEqualTo(1);

    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "multiple of 1000",
        () -> write("r", set("f", "q", 1_500, "v")));
    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "multiple of 1000",
        () -> putWithOrigin(1_500, USER_SPECIFIED));
    RowChange own = RowChange.of("r").put("f", bytes("q"), 1_500, bytes("v"));
    assertThatThrownBy(() -> cluster.direct.table(name).write(own))
        .hasMessageContaining("multiple of 1000");
    assertThat(read("r")).isEmpty();
  }

  @Test
  void aTimestampFromAClientLibrarysClockIsRoundedDown() {
    putWithOrigin(1_500, CLIENT_AUTO_GENERATED);

    assertThat(read("r")).containsExactly("f:@1000=");
  }

  @Test
  void aBusyCounterIsStampedInWholeMillisecondsThatDoNotRunAhead() {
    RowChange increment = RowChange.of("r").increment("f", bytes("n"), 1);
    IntStream.range(0, 20_000)
        .mapToObj(_ -> cluster.direct.table(name).writeAsync(increment))
        .toList()
        .forEach(CompletableFuture::join);

    List<RowCell> cells = data.readRow(table, "r").getCells();
    assertThat(cells).allMatch(cell -> cell.getTimestamp() % 1_000 == 0);
    assertThat(cells.getFirst().getValue().asReadOnlyByteBuffer().getLong()).isEqualTo(20_000);
    assertThat(cells.getFirst().getTimestamp() / 1_000)
        .isLessThan(System.currentTimeMillis() + 5_000);
  }
}
