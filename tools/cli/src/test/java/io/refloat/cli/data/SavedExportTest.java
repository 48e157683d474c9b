package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.table.Granularity;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The files of an export, as an editor has saved them and {@code cat} has joined them. */
class SavedExportTest {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  @Test
  void theFirstMayBeginWithAByteOrderMark() throws IOException {
    assertThat(cellsIn(BYTE_ORDER_MARK + part(1) + part(2))).isEqualTo(2);
  }

  @Test
  @KnownBug(id = "PB6", failsWith = "but found 1 field(s)")
  void soMayEach() throws IOException {
    assertThat(cellsIn(BYTE_ORDER_MARK + part(1) + BYTE_ORDER_MARK + part(2))).isEqualTo(2);
  }

  private static String part(int number) {
    var part = new ExportPart(new ExportPart.Export("0000000a", 2), number);
    String cell = "r" + number + "\tf:q\tv";
    part.add(cell.getBytes(UTF_8), 0, cell.length());
    return part.firstLine() + "\n" + cell + "\n" + part.lastLine() + "\n";
  }

  private static int cellsIn(String input) throws IOException {
    var lines =
        new CellLines(
            new ByteArrayInputStream(input.getBytes(UTF_8)),
            new TableTime(Granularity.MICROS, List.of(Family.named("f"))));
    int cells = 0;
    while (lines.next() != null) {
      cells++;
    }
    return cells;
  }
}
