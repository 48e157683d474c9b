package io.refloat.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/**
 * The selected cells of a row as they stood at one instant: by family in order of creation, then by
 * qualifier, then newest first.
 */
public record Row(ByteString key, List<Cell> cells) {
  /** The newest version of a column. */
  public Optional<Cell> cell(String family, ByteString qualifier) {
    return cells.stream()
        .filter(cell -> cell.family().equals(family) && cell.qualifier().equals(qualifier))
        .findFirst();
  }

  /** The newest value of a column, as UTF-8. */
  public Optional<String> text(String family, String qualifier) {
    return cell(family, Utf8Text.bytesOf(qualifier)).map(cell -> cell.value().toStringUtf8());
  }

  static Row of(io.refloat.protocol.data.Row message) {
    var cells = new Cell[message.getCellsCount()];
    for (int i = 0; i < cells.length; i++) {
      var it = message.getCells(i);
      cells[i] =
          new Cell(
              it.getFamily(),
              it.getQualifier(),
              it.getTimestampMicros(),
              it.getValue(),
              it.getPicked());
    }
    return new Row(message.getKey(), List.of(cells));
  }
}
