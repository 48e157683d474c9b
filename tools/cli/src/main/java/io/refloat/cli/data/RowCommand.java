package io.refloat.cli.data;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.Escapes;
import io.refloat.client.RefloatClient;
import io.refloat.client.Table;
import java.util.function.Supplier;
import picocli.CommandLine.Parameters;

/** A command whose first two arguments name a row. */
abstract class RowCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE")
  private String table;

  @Parameters(
      index = "1",
      paramLabel = "ROW",
      description =
          "The row's key. Write keys and qualifiers as 'scan' prints them: \\\\ for a backslash, \\xNN for any byte.")
  private String row;

  /** {@code time} asks the coordinator. */
  abstract void run(Table table, ByteString row, Supplier<TableTime> time);

  @Override
  protected final void run(RefloatClient client) {
    run(client.table(table), Escapes.argument(row), () -> TableTime.of(client, table));
  }
}
