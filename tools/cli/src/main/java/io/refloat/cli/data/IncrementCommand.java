package io.refloat.cli.data;

import com.google.protobuf.ByteString;
import io.refloat.client.Table;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code refloat increment}. */
@Command(
    name = "increment",
    description = "Add to a counter, exactly once, and print its new value.",
    footer = "refloat increment metrics 0badcafe m:restarts 1")
public final class IncrementCommand extends RowCommand {
  @Parameters(index = "2", paramLabel = "F:Q", description = "Family and qualifier.")
  private String column;

  @Parameters(index = "3", paramLabel = "N", description = "May be negative.")
  private long amount;

  @Override
  void run(Table table, ByteString row) {
    ColumnName name = ColumnName.parse(column);
    long value = table.increment(row, name.family(), name.requireQualifier(), amount);
    output().result(Map.of("value", value), () -> Long.toString(value));
  }
}
