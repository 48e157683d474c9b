package io.refloat.cli.operations;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Escapes;
import io.refloat.client.OperationRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat table truncate} and {@code delete-range}. */
final class RowDeletionCommands {
  private RowDeletionCommands() {}

  @Command(
      name = "truncate",
      description = "Delete all of a table's rows, and keep its families and shards.",
      footer = "refloat table truncate metrics --yes")
  static final class Truncate extends UndoableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Override
    OperationRequest deletion() {
      return OperationRequest.truncateTable(table);
    }

    @Override
    OperationRequest unconfirmed() {
      throw CommandFailure.invalid(
          "truncating a table deletes all of its rows; confirm with --yes");
    }
  }

  @Command(
      name = "delete-range",
      description =
          "Delete a range of rows without reading them. Their shards pause as for a split.",
      footer = "refloat table delete-range metrics --prefix host17/ --yes")
  static final class DeleteRange extends UndoableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Keys that begin with this.")
    private @Nullable String prefix;

    @Option(names = "--start", paramLabel = "KEY", description = "Instead, keys from this one on.")
    private @Nullable String start;

    @Option(names = "--end", paramLabel = "KEY", description = "Instead, keys below this one.")
    private @Nullable String end;

    @Override
    OperationRequest deletion() {
      if ((prefix == null) == (start == null && end == null)) {
        throw CommandFailure.invalid("give either --prefix, or one or both of --start and --end");
      }
      return prefix != null
          ? OperationRequest.deletePrefix(table, key("--prefix", prefix))
          : OperationRequest.deleteRange(table, key("--start", start), key("--end", end));
    }

    /** A script's unset variable must not widen the range. */
    private static ByteString key(String option, @Nullable String text) {
      if (text != null && text.isEmpty()) {
        throw CommandFailure.invalid(option + " is empty");
      }
      return text == null ? ByteString.EMPTY : Escapes.argument(text);
    }

    @Override
    OperationRequest unconfirmed() {
      throw CommandFailure.invalid("this deletes every row of the range; confirm with --yes");
    }
  }
}
