package io.refloat.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.protocol.PackedRows;
import io.refloat.protocol.data.ScanReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedPageTest {
  private static final List<Row> ROWS =
      List.of(
          new Row(
              copyFromUtf8("a"),
              List.of(cell("f", "", 0, "", false), cell("f", "q", 2, "x", true))),
          new Row(copyFromUtf8("b"), List.of(cell("f", "q", Long.MAX_VALUE, "y", false))),
          new Row(
              copyFromUtf8("c"),
              List.of(cell("g", "q", 3, "z", false), cell("h", "", 1, "", true))));

  @Test
  void rowsComeBackAsTheyWerePackedWhicheverNamesRepeat() {
    assertThat(PackedPage.rowsOf(replyWith(packed()))).isEqualTo(ROWS);
  }

  @Test
  void aPageThatIsCutShortInItsRowsGivesNone() {
    List<Row> rows = PackedPage.rowsOf(replyWith(packed().substring(0, packed().size() / 2)));

    assertThatThrownBy(() -> rows.get(0)).hasMessageContaining("a page cannot be read");
  }

  private static ScanReply replyWith(ByteString packed) {
    return ScanReply.newBuilder().setPackedRows(packed).setPackedCount(ROWS.size()).build();
  }

  private static ByteString packed() {
    var writer = new PackedRows.Writer(1_000);
    for (Row row : ROWS) {
      for (Cell it : row.cells()) {
        writer.add(
            it.equals(row.cells().get(0)) ? row.key().toByteArray() : null,
            it.family(),
            it.qualifier().toByteArray(),
            it.timestampMicros(),
            it.value().toByteArray(),
            it.picked());
      }
    }
    return writer.finish();
  }

  private static Cell cell(
      String family, String qualifier, long micros, String value, boolean picked) {
    return new Cell(family, copyFromUtf8(qualifier), micros, copyFromUtf8(value), picked);
  }
}
