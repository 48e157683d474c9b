package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.Escapes;
import io.refloat.client.Family;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.protocol.table.Granularity;
import io.refloat.protocol.text.TextLines;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/**
 * The input as what {@code refloat import} reads, and as a value that {@code scan} prints for it.
 */
public final class CellLinesFuzz implements FuzzTarget {
  private static final TableTime TIME =
      new TableTime(Granularity.MICROS, List.of(Family.named("f")));

  @Override
  public void decode(byte[] input) throws IOException {
    try {
      var lines = new CellLines(new ByteArrayInputStream(input), TIME);
      for (CellLines.Line line = lines.next(); line != null; line = lines.next()) {
        assertThat(line.row()).isNotEmpty();
      }
    } catch (TextLines.BadLineException _) {
      // It names the line.
    }
    ByteString value = ByteString.copyFrom(input);
    byte[] printed = ("r\tf:\t" + Escapes.escape(value) + "\n").getBytes(UTF_8);
    CellLines.Line read = new CellLines(new ByteArrayInputStream(printed), TIME).next();
    assertThat(Objects.requireNonNull(read).value().toByteArray()).isEqualTo(input);
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(
        "row\tf:q\tvalue\r\n\n\\x00\tf:\\t\t\\\\ é\n".getBytes(UTF_8),
        "# refloat export, part 1 of 2\n# end of export, 0 cells, crc32c 00000000\n"
            .getBytes(UTF_8));
  }
}
