package io.refloat.cli.operations;

import io.refloat.cli.data.ExportCommand;
import io.refloat.cli.frame.ByteSizes;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Escapes;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.admin.SnapshotSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat snapshot}, and the commands that make a table of one. */
@Command(
    name = "snapshot",
    description =
        "Take, list, export and delete snapshots of tables. See also 'table clone' and 'table restore'.",
    footer = "refloat snapshot create metrics before-migration",
    subcommands = {
      SnapshotCommand.Create.class,
      SnapshotCommand.ListAll.class,
      ExportCommand.class,
      SnapshotCommand.Delete.class
    })
public final class SnapshotCommand {
  @Command(
      name = "create",
      description =
          "Keep a table as it is now, with every write acknowledged so far. It copies nothing, and pauses no shard.",
      footer = "refloat snapshot create metrics before-migration")
  static final class Create extends SubmittingCommand {
    @Parameters(index = "1", paramLabel = "NAME")
    private String name;

    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.createSnapshot(table, name);
    }
  }

  @Command(
      name = "list",
      description = "List the snapshots, with those by which operations can be undone.",
      footer = "refloat snapshot list")
  static final class ListAll extends ClientCommand {
    private record Listed(
        String name,
        String table,
        String state,
        String origin,
        String start,
        String end,
        int shards,
        long storedBytes,
        String created,
        @Nullable String expires) {
      static Listed of(SnapshotSummary it) {
        return new Listed(
            it.getName(),
            it.getTable(),
            it.getState().name().toLowerCase(Locale.ROOT),
            it.getOrigin().name().toLowerCase(Locale.ROOT),
            Escapes.escape(it.getRange().getStart()),
            Escapes.escape(it.getRange().getEnd()),
            it.getShards(),
            it.getStoredBytes(),
            time(it.getCreatedMicros()),
            it.getExpiresMicros() == 0 ? null : time(it.getExpiresMicros()));
      }

      private static String time(long micros) {
        return Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(micros)).toString();
      }
    }

    @Override
    protected void run(RefloatClient client) {
      List<Listed> listed = client.admin().snapshots().stream().map(Listed::of).toList();
      var text =
          new TextTable(
              "SNAPSHOT", "TABLE", "STATE", "TAKEN BY", "SHARDS", "SIZE", "CREATED", "EXPIRES");
      for (Listed it : listed) {
        text.row(
            it.name(),
            it.table(),
            it.state(),
            it.origin(),
            it.shards(),
            ByteSizes.format(it.storedBytes()),
            it.created(),
            it.expires());
      }
      output().result(listed, text::toString);
    }
  }

  @Command(
      name = "delete",
      description = "Delete a snapshot for good. Tables that were made of it are not affected.",
      footer = "refloat snapshot delete before-migration --yes")
  static final class Delete extends OperationCommand {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    @Option(names = "--yes", description = "Confirm that the snapshot is to be deleted.")
    private boolean confirmed;

    @Override
    OperationRequest request(Admin admin) {
      if (!confirmed) {
        throw CommandFailure.invalid("deleting a snapshot cannot be undone; confirm with --yes");
      }
      return OperationRequest.deleteSnapshot(name);
    }
  }

  /** The arguments that a clone and a restore share. */
  static final class Source {
    @Parameters(index = "0", paramLabel = "SNAPSHOT")
    private String snapshot;

    @Option(
        names = "--max-age",
        paramLabel = "TIME",
        description =
            "Raise shorter limits on age to this, as of the snapshot, so that its cells have not expired. 0 is for ever.")
    private @Nullable Duration maxAge;

    @Option(
        names = "--accept-damage",
        description = "Take what is left of a snapshot that has lost files.")
    private boolean acceptsDamage;

    OperationRequest applyTo(OperationRequest request) {
      OperationRequest aged = maxAge == null ? request : request.withMaxAge(maxAge);
      return acceptsDamage ? aged.acceptingDamage() : aged;
    }
  }

  @Command(
      name = "clone",
      description = "Make a new table of a snapshot. It copies nothing.",
      footer = "refloat table clone before-migration metrics-copy --max-age 90d")
  static final class Clone extends OperationCommand {
    @Mixin private Source source;

    @Parameters(index = "1", paramLabel = "TABLE")
    private String table;

    @Override
    OperationRequest request(Admin admin) {
      return source.applyTo(OperationRequest.cloneTable(source.snapshot, table));
    }
  }

  @Command(
      name = "restore",
      description =
          "Put a snapshot in the place of the table, or the range of rows, that it was taken of.",
      footer = "refloat table restore before-migration --yes")
  static final class Restore extends UndoableCommand {
    @Mixin private Source source;

    @Override
    OperationRequest deletion() {
      return source.applyTo(OperationRequest.restoreSnapshot(source.snapshot));
    }

    @Override
    OperationRequest unconfirmed() {
      throw CommandFailure.invalid(
          "a restore deletes what was written after the snapshot; confirm with --yes");
    }
  }
}
