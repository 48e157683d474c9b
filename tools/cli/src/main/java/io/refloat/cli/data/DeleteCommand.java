package io.refloat.cli.data;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat delete}. */
@Command(
    name = "delete",
    description = "Delete a row, or some of its families, cells and versions.",
    footer = {
      "refloat delete metrics 0badcafe",
      "refloat delete metrics 0badcafe m:cpu",
      "refloat delete metrics 0badcafe m --through 2027-01-08T12:00:00Z"
    })
public final class DeleteCommand extends RowCommand {
  @Parameters(index = "2..*", paramLabel = "F[:Q]", description = "Only this family or cell.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Only the versions with this timestamp: " + TableTime.SYNTAX + ".")
  private @Nullable String at;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Only the versions from this timestamp on.")
  private @Nullable String from;

  @Option(
      names = "--through",
      paramLabel = "TIME",
      description = "Only the versions up to and including this timestamp, or 'now'.")
  private @Nullable String through;

  @Option(names = "--newest", description = "Only the newest version of each cell that is named.")
  private boolean newest;

  @Mixin private ConditionOptions condition;

  @Override
  void run(Table table, ByteString row, Supplier<TableTime> time) {
    List<ColumnName> names = columns.stream().map(ColumnName::parse).toList();
    boolean hasRange = from != null || through != null;
    if (Stream.of(at != null, hasRange, newest).filter(given -> given).count() > 1) {
      throw CommandFailure.invalid("give only one of --at, --newest, and --from with --through");
    }
    RowChange change = RowChange.of(row);
    if (newest) {
      deleteNewest(names, change);
    } else if (at != null || hasRange) {
      TableTime ofTable = time.get();
      deleteVersions(names, times(ofTable), ofTable.applyTo(change));
    } else {
      deleteAll(names, change);
    }
    condition.write(table, change);
  }

  private Times times(TableTime time) {
    if (at != null) {
      return Times.at(time.parse(at));
    }
    if ("now".equals(through)) {
      if (from != null) {
        throw CommandFailure.invalid("--through now takes no --from");
      }
      return Times.THROUGH_NOW;
    }
    return Times.range(
        from == null ? 0 : time.parse(from),
        through == null ? Long.MAX_VALUE : time.parse(through));
  }

  private static void deleteNewest(List<ColumnName> names, RowChange change) {
    if (names.isEmpty()) {
      throw CommandFailure.invalid("--newest needs a cell, as FAMILY:QUALIFIER");
    }
    names.stream()
        .distinct()
        .forEach(it -> change.deleteNewestVersion(it.family(), it.requireQualifier()));
  }

  private static void deleteVersions(List<ColumnName> names, Times times, RowChange change) {
    if (names.isEmpty()) {
      change.deleteRow(times);
    }
    for (ColumnName name : names) {
      if (name.qualifier() == null) {
        change.deleteFamily(name.family(), times);
      } else {
        change.deleteColumn(name.family(), name.qualifier(), times);
      }
    }
  }

  private static void deleteAll(List<ColumnName> names, RowChange change) {
    if (names.isEmpty()) {
      change.deleteRow();
    }
    for (ColumnName name : names) {
      if (name.qualifier() == null) {
        change.deleteFamily(name.family());
      } else {
        change.deleteColumn(name.family(), name.qualifier());
      }
    }
  }
}
