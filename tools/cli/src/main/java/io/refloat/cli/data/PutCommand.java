package io.refloat.cli.data;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat put}. */
@Command(
    name = "put",
    description = "Write one cell.",
    footer = {
      "refloat put metrics 0badcafe m:cpu 0.93",
      "refloat put metrics 0badcafe m:owner bea --if-value ada"
    })
public final class PutCommand extends RowCommand {
  @Parameters(index = "2", paramLabel = "F:Q", description = "Family and qualifier.")
  private String column;

  @Parameters(index = "3", paramLabel = "VALUE", description = "Stored as given, with no escapes.")
  private String value;

  @Option(names = "--if-value", paramLabel = "OLD", description = "Only if the cell holds this.")
  private @Nullable String expected;

  @Option(names = "--if-absent", description = "Only if the cell holds nothing.")
  private boolean ifAbsent;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "The version's timestamp: " + TableTime.SYNTAX + ".")
  private @Nullable String at;

  @Mixin private ConditionOptions condition;

  @Override
  void run(Table table, ByteString row, Supplier<TableTime> time) {
    ColumnName name = ColumnName.parse(column);
    ByteString qualifier = name.requireQualifier();
    RowChange change = RowChange.of(row);
    if (at == null) {
      change.put(name.family(), qualifier, copyFromUtf8(value));
    } else {
      TableTime ofTable = time.get();
      long timestamp = ofTable.parse(at);
      var ages = new AgeCheck(ofTable, Instant.now());
      ages.add(name.family(), timestamp);
      ages.remark().ifPresent(output()::note);
      ofTable.applyTo(change).put(name.family(), qualifier, timestamp, copyFromUtf8(value));
    }
    if (expected != null) {
      change.onlyIf(name.family(), qualifier, copyFromUtf8(expected));
    }
    if (ifAbsent) {
      change.onlyIfAbsent(name.family(), qualifier);
    }
    condition.write(table, change);
  }
}
