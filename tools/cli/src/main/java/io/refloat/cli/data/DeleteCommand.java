package io.refloat.cli.data;

import com.google.protobuf.ByteString;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code refloat delete}. */
@Command(
    name = "delete",
    description = "Delete a row, or some of its families and cells.",
    footer = {"refloat delete metrics 0badcafe", "refloat delete metrics 0badcafe m:cpu"})
public final class DeleteCommand extends RowCommand {
  @Parameters(index = "2..*", paramLabel = "F[:Q]", description = "Only this family or cell.")
  private List<String> columns = new ArrayList<>();

  @Override
  void run(Table table, ByteString row) {
    RowChange change = RowChange.of(row);
    if (columns.isEmpty()) {
      change.deleteRow();
    }
    for (String column : columns) {
      ColumnName name = ColumnName.parse(column);
      if (name.qualifier() == null) {
        change.deleteFamily(name.family());
      } else {
        change.deleteColumn(name.family(), name.qualifier());
      }
    }
    table.write(change);
  }
}
