package io.refloat.cli.data;

import static io.refloat.cli.frame.Escapes.escape;

import com.google.protobuf.ByteString;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat append}. */
@Command(
    name = "append",
    description = "Add text to the end of a cell's value, exactly once.",
    footer = "refloat append metrics 0badcafe m:notes ' rebooted' --print")
public final class AppendCommand extends RowCommand {
  @Parameters(index = "2", paramLabel = "F:Q", description = "Family and qualifier.")
  private String column;

  @Parameters(index = "3", paramLabel = "VALUE", description = "Stored as given, with no escapes.")
  private String suffix;

  @Option(
      names = "--print",
      description = "Print the new value. If that would have over 256 KB, nothing is written.")
  private boolean prints;

  @Option(names = "--add-version", description = IncrementCommand.ADD_VERSION)
  private boolean addsVersion;

  @Mixin private ConditionOptions condition;

  @Override
  void run(Table table, ByteString row, Supplier<TableTime> time) {
    ColumnName name = ColumnName.parse(column);
    RowChange change =
        RowChange.of(row)
            .append(name.family(), name.requireQualifier(), ByteString.copyFromUtf8(suffix));
    if (addsVersion) {
      change.addingVersions();
    }
    if (prints) {
      change.readValue(name.family(), name.requireQualifier());
    }
    for (ByteString value : condition.write(table, change).values()) {
      output().result(Map.of("value", escape(value)), () -> escape(value));
    }
  }
}
