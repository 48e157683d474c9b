package io.refloat.cli.data;

import com.google.protobuf.ByteString;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat increment}. */
@Command(
    name = "increment",
    description = "Add to a counter, exactly once, and print its new value.",
    footer = "refloat increment metrics 0badcafe m:restarts 1")
public final class IncrementCommand extends RowCommand {
  static final String ADD_VERSION =
      "Keep the version before, even if it is of the same millisecond.";

  @Parameters(index = "2", paramLabel = "F:Q", description = "Family and qualifier.")
  private String column;

  @Parameters(index = "3", paramLabel = "N", description = "May be negative.")
  private long amount;

  @Option(names = "--add-version", description = ADD_VERSION)
  private boolean addsVersion;

  @Mixin private ConditionOptions condition;

  @Override
  void run(Table table, ByteString row, Supplier<TableTime> time) {
    ColumnName name = ColumnName.parse(column);
    RowChange change = RowChange.of(row).increment(name.family(), name.requireQualifier(), amount);
    long value =
        condition
            .write(table, addsVersion ? change.addingVersions() : change)
            .counters()
            .getFirst();
    output().result(Map.of("value", value), () -> Long.toString(value));
  }
}
