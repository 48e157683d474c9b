package io.refloat.cli.operations;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Escapes;
import io.refloat.cli.frame.TextTable;
import io.refloat.cli.frame.TypedFiles;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.TableInfo;
import io.refloat.protocol.admin.SnapshotSummary;
import io.refloat.protocol.table.Granularity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat table}. */
@Command(
    name = "table",
    description = "Create, list, alter, clone, restore, empty and drop tables.",
    footer = "refloat table create metrics --family m --shards 16",
    subcommands = {
      TableCommand.Create.class,
      TableCommand.ListAll.class,
      TableCommand.Alter.class,
      TableCommand.Disable.class,
      TableCommand.Enable.class,
      TableCommand.Drop.class,
      TableCommand.Undrop.class,
      RowDeletionCommands.Truncate.class,
      RowDeletionCommands.DeleteRange.class,
      SnapshotCommand.Clone.class,
      SnapshotCommand.Restore.class,
      TableCommand.Flush.class,
      TableCommand.Compact.class,
      TableCommand.Hold.class
    })
public final class TableCommand {
  @Command(
      name = "create",
      description = "Create a table.",
      footer =
          "refloat table create metrics --family m,versions=3,age=30d --family tags --shards 16")
  static final class Create extends SubmittingCommand {
    @Option(
        names = "--family",
        required = true,
        paramLabel = FamilyText.LABEL,
        description = "May be repeated. By default a family keeps one version, for ever.")
    private List<String> families;

    @Option(
        names = "--shards",
        paramLabel = "N",
        description = "Even ranges over keys that start with 8 lower-case hex digits. Default: 1.")
    private @Nullable Integer shards;

    @Option(
        names = "--splits",
        paramLabel = "FILE",
        description =
            "Instead, the first key of each shard but the first, one to a line. Spaces around a key are dropped; write \\x20 to keep one.")
    private @Nullable Path splits;

    @Option(
        names = "--millis",
        description =
            "Keep timestamps in whole milliseconds, as a table made through a gateway does. By default they have microseconds.")
    private boolean wholeMillis;

    @Option(
        names = "--any-millis",
        description =
            "The same, but any 63-bit number of milliseconds is a timestamp, as in HBase.")
    private boolean anyMillis;

    private Granularity granularity() {
      return anyMillis
          ? Granularity.ANY_MILLIS
          : wholeMillis ? Granularity.MILLIS : Granularity.MICROS;
    }

    @Mixin private SettingOptions settings;

    @Override
    OperationRequest request(String table, Admin admin) {
      List<Family> parsed = families.stream().map(FamilyText::parse).toList();
      return settings.addTo(
          OperationRequest.createTable(table, parsed, splitKeys(), granularity()));
    }

    @Override
    List<String> notes() {
      return FamilyText.agesInWords(families);
    }

    private List<ByteString> splitKeys() {
      if (splits == null) {
        return OperationRequest.evenHexSplits(shards == null ? 1 : shards);
      }
      if (shards != null) {
        throw CommandFailure.invalid("give either --shards or --splits");
      }
      return TypedFiles.parse(
              splits, line -> Escapes.keyInFile(CharMatcher.whitespace().trimFrom(line)))
          .stream()
          .filter(key -> !key.isEmpty())
          .sorted(ByteString.unsignedLexicographicalComparator())
          .toList();
    }
  }

  @Command(name = "list", description = "List the tables.", footer = "refloat table list")
  static final class ListAll extends ClientCommand {
    private record Listed(
        String name,
        List<ListedFamily> families,
        int shards,
        String granularity,
        boolean disabled,
        boolean readOnly,
        Map<String, String> attributes) {}

    private record ListedFamily(String name, int maxVersions, @Nullable Double maxAgeS) {}

    @Override
    protected void run(RefloatClient client) {
      var listed = new ArrayList<Listed>();
      var text = new TextTable("TABLE", "SHARDS", "FAMILIES");
      for (TableInfo table : client.admin().tables()) {
        List<Family> families = table.families();
        listed.add(
            new Listed(
                table.name(),
                families.stream().map(ListAll::listed).toList(),
                table.shards(),
                table.granularity().name().toLowerCase(Locale.ROOT),
                table.settings().disabled(),
                table.settings().readOnly(),
                table.settings().attributes()));
        text.row(
            table.name() + markOf(table.settings()),
            table.shards(),
            families.stream().map(FamilyText::format).collect(joining(" ")));
      }
      output().result(listed, text::toString);
    }

    private static String markOf(TableInfo.Settings settings) {
      return settings.disabled() ? " (disabled)" : settings.readOnly() ? " (read-only)" : "";
    }

    private static ListedFamily listed(Family family) {
      Double age = family.maxAge().isZero() ? null : family.maxAge().toMillis() / 1e3;
      return new ListedFamily(family.name(), family.maxVersions(), age);
    }
  }

  @Command(
      name = "alter",
      description =
          "Add or drop families, or change their limits or the settings, while the table serves.",
      footer = "refloat table alter metrics --family m,age=7d --drop-family tags --yes")
  static final class Alter extends UndoableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Option(
        names = {"--family", "--add-family"},
        paramLabel = FamilyText.LABEL,
        description =
            "Add this family, or change the limits given. An age is in ms, s, m (minutes), h or d, and 0 is for ever.")
    private List<String> set = new ArrayList<>();

    @Option(names = "--drop-family", paramLabel = "F", description = "Delete it and its cells.")
    private List<String> drop = new ArrayList<>();

    @Mixin private SettingOptions settings;

    @Override
    OperationRequest deletion() {
      return settings.addTo(
          OperationRequest.changeFamilies(
              table, set.stream().map(FamilyText::parseChange).toList(), drop));
    }

    /** It is refused if cells would go, with a message that says which. */
    @Override
    OperationRequest unconfirmed() {
      return deletion().keepingCells();
    }

    @Override
    List<String> notes() {
      return FamilyText.agesInWords(set);
    }
  }

  @Command(
      name = "disable",
      description = "Refuse a table's reads, writes and loads until it is enabled.",
      footer = "refloat table disable metrics")
  static final class Disable extends SubmittingCommand {
    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.disableTable(table);
    }
  }

  @Command(
      name = "enable",
      description = "Serve a disabled table again.",
      footer = "refloat table enable metrics")
  static final class Enable extends SubmittingCommand {
    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.enableTable(table);
    }
  }

  @Command(
      name = "drop",
      description = "Delete a table and all that is in it.",
      footer = "refloat table drop metrics --yes")
  static final class Drop extends UndoableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Override
    OperationRequest deletion() {
      return OperationRequest.dropTable(table);
    }

    @Override
    OperationRequest unconfirmed() {
      throw CommandFailure.invalid("dropping a table deletes its data; confirm with --yes");
    }

    @Override
    String undoCommand(SnapshotSummary kept) {
      return "refloat table clone " + kept.getName() + " " + kept.getTable();
    }
  }

  @Command(
      name = "undrop",
      description =
          "Bring back a table that was dropped within the last day, with every acknowledged write.",
      footer = "refloat table undrop metrics")
  static final class Undrop extends SubmittingCommand {
    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.undropTable(table);
    }
  }

  @Command(
      name = "flush",
      description = "Write what a table has in memory to files, a few shards at a time.",
      footer = "refloat table flush metrics")
  static final class Flush extends SubmittingCommand {
    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.flushTable(table);
    }
  }

  @Command(
      name = "compact",
      description =
          "Flush a table, and merge each shard's files into one, which frees the space of deleted"
              + " and expired cells. It goes on serving, and 'refloat op show' says how far it is.",
      footer = "refloat table compact metrics --no-wait")
  static final class Compact extends SubmittingCommand {
    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.compactTable(table);
    }
  }

  @Command(
      name = "hold",
      description =
          "Keep other operations off a table until the deadline or 'refloat op cancel'. It goes on"
              + " serving, and lost shards are still recovered.",
      footer = "refloat table hold metrics --deadline 10m --no-wait")
  static final class Hold extends SubmittingCommand {
    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.holdTable(table);
    }
  }
}
