package io.refloat.coordinator.api;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.SettingsWire;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.operations.AlterTable;
import io.refloat.coordinator.operations.AttachFiles;
import io.refloat.coordinator.operations.CloneOptions;
import io.refloat.coordinator.operations.CloneTable;
import io.refloat.coordinator.operations.CreateSnapshot;
import io.refloat.coordinator.operations.CreateTable;
import io.refloat.coordinator.operations.DeleteSnapshot;
import io.refloat.coordinator.operations.DrainServer;
import io.refloat.coordinator.operations.DropTable;
import io.refloat.coordinator.operations.FamilyAlteration;
import io.refloat.coordinator.operations.FamilyAlteration.Expectation;
import io.refloat.coordinator.operations.HoldTable;
import io.refloat.coordinator.operations.KeepSnapshot;
import io.refloat.coordinator.operations.MaintainTable;
import io.refloat.coordinator.operations.MergeShards;
import io.refloat.coordinator.operations.MoveShard;
import io.refloat.coordinator.operations.Operation;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.coordinator.operations.ReplaceRows;
import io.refloat.coordinator.operations.SplitShard;
import io.refloat.coordinator.operations.StageFiles;
import io.refloat.coordinator.operations.SwitchAutomation;
import io.refloat.coordinator.operations.UndrainServer;
import io.refloat.coordinator.state.Automation;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.TableSettings;
import io.refloat.environment.RackNames;
import io.refloat.procedure.Token;
import io.refloat.protocol.Limits;
import io.refloat.protocol.UndoNames;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.SnapshotSource;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Rights;
import io.refloat.protocol.table.FamilySchema;
import io.refloat.protocol.table.Granularity;
import io.refloat.protocol.table.KeyRange;
import io.refloat.protocol.table.SettingsChange;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Turns requests into operations, refusing those that are wrong whatever the cluster's state. */
final class OperationParser {
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]*+");
  private static final Pattern CLAIMED_NAME = Pattern.compile("[\\w.@-]{1,64}");
  private static final int MAX_TOKEN_LENGTH = 256;
  private static final Duration USUAL_DEADLINE = Duration.ofMinutes(10);
  private static final Duration LONGEST_DEADLINE = Duration.ofDays(365);

  /** A table's creation is one record, which must fit in an entry of the log. */
  private static final int MAX_SPLIT_KEY_BYTES = 12 << 20;

  private static final int MAX_SPLIT_KEYS = 1 << 20;

  private OperationParser() {}

  static Refusable operation(SubmitRequest request) {
    return switch (request.getKindCase()) {
      case DRAIN_SERVER -> new DrainServer(name("server", request.getDrainServer().getServer()));
      case UNDRAIN_SERVER ->
          new UndrainServer(name("server", request.getUndrainServer().getServer()));
      case SWITCH_AUTOMATION ->
          new SwitchAutomation(
              automation(request.getSwitchAutomation().getAutomation()),
              request.getSwitchAutomation().getOn());
      case CHANGE_RULES -> RulesParser.operation(request.getChangeRules());
      case CREATE_SNAPSHOT ->
          new CreateSnapshot(
              name("table", request.getTable()),
              newSnapshotName(request.getCreateSnapshot().getName()),
              expiry(request.getCreateSnapshot().getExpiresMicros()),
              RowKey.UNBOUNDED);
      case KEEP_SNAPSHOT ->
          new KeepSnapshot(
              newSnapshotName(request.getKeepSnapshot().getName()),
              expiry(request.getKeepSnapshot().getExpiresMicros()));
      case DELETE_SNAPSHOT ->
          new DeleteSnapshot(name("snapshot", request.getDeleteSnapshot().getName()));
      case CLONE_TABLE ->
          new CloneTable(
              name("snapshot", request.getCloneTable().getName()),
              name("table", request.getTable()),
              options(request.getCloneTable()));
      case UNDROP_TABLE -> CloneTable.undrop(name("table", request.getTable()));
      case RESTORE_SNAPSHOT ->
          ReplaceRows.restore(
              name("snapshot", request.getRestoreSnapshot().getName()),
              restoreOptions(request.getRestoreSnapshot()),
              !request.getPurge());
      case DELETE_ROWS ->
          ReplaceRows.delete(
              name("table", request.getTable()),
              range(request.getDeleteRows()),
              !request.getPurge());
      case CREATE_BACKUP -> BackupParser.create(request);
      case RESTORE_BACKUP -> BackupParser.restore(request);
      case SET_BACKUP_SCHEDULE -> BackupParser.setSchedule(request.getSetBackupSchedule());
      case REMOVE_BACKUP_SCHEDULE -> BackupParser.removeSchedule(request.getRemoveBackupSchedule());
      case STAGE_FILES -> new StageFiles(name("table", request.getTable()));
      case ATTACH_FILES ->
          new AttachFiles(
              name("table", request.getTable()),
              request.getAttachFiles().getLoad(),
              request.getAttachFiles().getFilesList());
      default -> onTable(name("table", request.getTable()), request);
    };
  }

  private static long expiry(long micros) {
    require(micros >= 0, "a snapshot cannot expire before 1970");
    return micros;
  }

  private static String newSnapshotName(String name) {
    require(
        !name.startsWith(UndoNames.PREFIX),
        "names that begin with '"
            + UndoNames.PREFIX
            + "' are for the snapshots that operations leave");
    return name("snapshot", name);
  }

  private static CloneOptions restoreOptions(SnapshotSource source) {
    require(!source.getKeepsAllVersions(), "only a clone can lift the limits on versions");
    return options(source);
  }

  private static CloneOptions options(SnapshotSource source) {
    require(source.getMaxAgeMicros() >= 0, "the age limit is too long");
    return CloneOptions.of(source);
  }

  private static RowKeyRange range(KeyRange asked) {
    var range = new RowKeyRange(key(asked.getStart()), key(asked.getEnd()));
    require(
        range.end().isUnbounded() || range.start().compareTo(range.end()) < 0,
        "the range " + range + " has no keys: its end must come after its start");
    return range;
  }

  private static Automation automation(io.refloat.protocol.admin.Automation asked) {
    return switch (asked) {
      case BALANCE -> Automation.BALANCE;
      case SPLIT -> Automation.SPLIT;
      case MERGE -> Automation.MERGE;
      case AUTOMATION_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("the request names nothing to switch");
    };
  }

  private static Operation onTable(String table, SubmitRequest request) {
    return switch (request.getKindCase()) {
      case CREATE_TABLE ->
          create(
              table,
              families(request.getCreateTable().getFamiliesList()),
              request.getCreateTable().getSplitKeysList(),
              request.getCreateTable().getGranularity(),
              settings(request.getCreateTable().getSettings()));
      case ALTER_TABLE -> alter(table, request.getAlterTable(), !request.getPurge());
      case DROP_TABLE -> new DropTable(table, !request.getPurge());
      case HOLD_TABLE -> new HoldTable(table);
      case FLUSH_TABLE -> new MaintainTable(table, false);
      case COMPACT_TABLE -> new MaintainTable(table, true);
      case SPLIT_SHARD -> new SplitShard(table, key(request.getSplitShard().getKey()));
      case MERGE_SHARDS -> new MergeShards(table, key(request.getMergeShards().getKey()));
      case MOVE_SHARD ->
          new MoveShard(
              table,
              key(request.getMoveShard().getKey()),
              name("server", request.getMoveShard().getServer()));
      default -> throw new IllegalArgumentException("the request names no operation");
    };
  }

  static List<String> lostPaths(SubmitRequest request) {
    List<String> paths = request.getAbandonLost().getPathsList();
    require(
        !paths.isEmpty() && paths.size() <= LossReport.MOST_FILES,
        "name from 1 to " + LossReport.MOST_FILES + " lost files");
    return paths;
  }

  /** Must be called on the thread that was handed the request. */
  static String submitter(SubmitRequest request) {
    return actor(request.getClaimedSubmitter()).orElse(unverified(""));
  }

  /** Must be called on the thread that was handed the request. */
  static Optional<String> canceller(CancelRequest request) {
    return actor(request.getClaimedCaller());
  }

  /** A node is believed, since a console or a gateway has seen its own caller's certificate. */
  private static Optional<String> actor(String claimed) {
    Optional<CertificateHolder> caller = AccessControl.caller();
    if (claimed.isEmpty()) {
      return caller.map(CertificateHolder::name);
    }
    return Optional.of(
        caller
            .map(it -> it.role() == AccessRole.NODE ? printable(claimed) : it.name())
            .orElse(unverified(claimed)));
  }

  private static String unverified(String claimed) {
    return (CLAIMED_NAME.matcher(claimed).matches() ? claimed : "anonymous") + " (unverified)";
  }

  /** A name goes into logs and onto terminals, where a control character could forge a line. */
  private static String printable(String name) {
    return CharMatcher.javaIsoControl().replaceFrom(name, '?');
  }

  /**
   * A repeat may come from another admin, or with another deadline, but asks for the same. Each
   * owner has tokens of its own, so that it can use up nobody else's.
   */
  static Token token(SubmitRequest request, Rights rights) {
    int length = request.getToken().length();
    require(
        length >= 1 && length <= MAX_TOKEN_LENGTH,
        "a token has from 1 to " + MAX_TOKEN_LENGTH + " characters");
    var asked =
        request.toBuilder()
            .clearToken()
            .clearDeadlineMillis()
            .clearAttendedSinceMicros()
            .clearClaimedSubmitter()
            .clearOnBehalfOf();
    String owner = rights.tenant().map(it -> it.name() + "\n").orElse("");
    return Token.of(owner + request.getToken(), asked.build().toByteArray());
  }

  static Duration deadline(SubmitRequest request) {
    long millis = request.getDeadlineMillis();
    require(millis >= 0 && millis <= LONGEST_DEADLINE.toMillis(), "a deadline is at most a year");
    if (millis > 0) {
      return Duration.ofMillis(millis);
    }
    // These take as long as the table is large, and keep nothing offline meanwhile.
    return switch (request.getKindCase()) {
      case FLUSH_TABLE,
          COMPACT_TABLE,
          CREATE_SNAPSHOT,
          CREATE_BACKUP,
          RESTORE_BACKUP,
          STAGE_FILES ->
          LONGEST_DEADLINE;
      default -> USUAL_DEADLINE;
    };
  }

  static String name(String of, String name) {
    return checked(of, name, NAME, "'_', and (not first) '-' or '.'");
  }

  static String rack(String name) {
    return checked(
        "rack", name, RackNames.VALID, "'_', (not first) '-' or '.', and a '/' after its zone");
  }

  private static String familyName(String name) {
    return checked("family", name, FamilyDescriptor.NAME, "'_', '-' or '.'");
  }

  private static String checked(String of, String name, Pattern valid, String signs) {
    if (name.length() > Limits.MAX_NAME_LENGTH || !valid.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "%s is not a valid %s name: use up to %d letters, digits, %s"
              .formatted(
                  new RowKey(name.getBytes(StandardCharsets.UTF_8)),
                  of,
                  Limits.MAX_NAME_LENGTH,
                  signs));
    }
    return name;
  }

  private static CreateTable create(
      String table,
      List<FamilyDescriptor> families,
      List<ByteString> splits,
      Granularity granularity,
      TableSettings.Change settings) {
    require(granularity != Granularity.UNRECOGNIZED, "the granularity is unknown");
    require(
        splits.size() < MAX_SPLIT_KEYS
            && splits.stream().mapToLong(ByteString::size).sum() <= MAX_SPLIT_KEY_BYTES,
        "too many split keys: a table starts with at most %d shards and %d MiB of keys"
            .formatted(MAX_SPLIT_KEYS, MAX_SPLIT_KEY_BYTES >> 20));
    List<RowKey> keys = splits.stream().map(OperationParser::key).sorted().toList();
    RowKey previous = RowKey.UNBOUNDED;
    for (RowKey key : keys) {
      if (key.equals(previous)) {
        throw new IllegalArgumentException(
            key.isUnbounded()
                ? "a split key is empty"
                : "the split key " + key + " is given twice");
      }
      previous = key;
    }
    return new CreateTable(
        table, families, keys, granularity, TableSettings.NONE.changedBy(settings));
  }

  private static TableSettings.Change settings(SettingsChange asked) {
    require(
        asked.getSerializedSize() <= 2 * Limits.MAX_ATTRIBUTE_BYTES,
        "a table's attributes have at most " + Limits.MAX_ATTRIBUTE_BYTES + " bytes");
    asked.getAttributesList().forEach(it -> name("attribute", it.getKey()));
    return SettingsWire.decode(asked);
  }

  private static AlterTable alter(
      String table, io.refloat.protocol.admin.AlterTable asked, boolean undoable) {
    requireFew(asked.getChangeFamiliesCount());
    require(asked.getSeenTableId() >= 0 && asked.getSeenLastFamilyId() >= 0, "no id is so high");
    List<FamilyAlteration> changes =
        Stream.concat(
                families(asked.getSetFamiliesList()).stream().map(FamilyAlteration::to),
                asked.getChangeFamiliesList().stream().map(OperationParser::change))
            .toList();
    List<String> dropped = List.copyOf(asked.getDropFamiliesList());
    TableSettings.Change settings = settings(asked.getSettings());
    require(
        !changes.isEmpty() || !dropped.isEmpty() || !settings.isEmpty(),
        "the alter changes nothing");
    dropped.forEach(OperationParser::familyName);
    requireDistinct(
        Stream.concat(changes.stream().map(FamilyAlteration::name), dropped.stream()).toList());
    return new AlterTable(
        table,
        changes,
        dropped,
        asked.getKeepsCells(),
        undoable && !asked.getKeepsCells(),
        Optional.of(new AlterTable.Seen(asked.getSeenTableId(), asked.getSeenLastFamilyId()))
            .filter(seen -> seen.tableId() != 0),
        settings);
  }

  private static FamilyAlteration change(io.refloat.protocol.admin.FamilyChange asked) {
    String name = familyName(asked.getName());
    Optional<Integer> versions =
        asked.hasMaxVersions() ? Optional.of(asked.getMaxVersions()) : Optional.empty();
    Optional<Long> age =
        asked.hasMaxAgeMicros() ? Optional.of(asked.getMaxAgeMicros()) : Optional.empty();
    requireLimits(name, versions.orElse(1), age.orElse(0L));
    return new FamilyAlteration(
        name,
        versions,
        age,
        switch (asked.getExpectation()) {
          case EXPECTATION_UNSPECIFIED -> Expectation.EITHER;
          case PRESENT -> Expectation.PRESENT;
          case ABSENT -> Expectation.ABSENT;
          case UNRECOGNIZED ->
              throw new IllegalArgumentException("unknown expectation of family '" + name + "'");
        });
  }

  private static void requireFew(int families) {
    require(
        families <= Limits.MAX_FAMILIES,
        "a table has at most " + Limits.MAX_FAMILIES + " families");
  }

  private static void requireLimits(String family, int maxVersions, long maxAgeMicros) {
    require(maxVersions >= 1, "family '" + family + "' must keep at least 1 version");
    require(maxAgeMicros >= 0, "the age limit of family '" + family + "' is too long");
  }

  private static List<FamilyDescriptor> families(List<FamilySchema> messages) {
    requireFew(messages.size());
    var families = new ArrayList<FamilyDescriptor>();
    for (FamilySchema message : messages) {
      String name = familyName(message.getName());
      requireLimits(name, message.getMaxVersions(), message.getMaxAgeMicros());
      families.add(
          FamilyDescriptor.wanted(name, message.getMaxVersions(), message.getMaxAgeMicros()));
    }
    requireDistinct(families.stream().map(FamilyDescriptor::name).toList());
    return families;
  }

  static RowKey key(ByteString bytes) {
    if (bytes.size() > Limits.MAX_ROW_KEY_BYTES) {
      throw new IllegalArgumentException(
          "a row key has at most " + Limits.MAX_ROW_KEY_BYTES + " bytes, not " + bytes.size());
    }
    return StateWire.key(bytes);
  }

  private static void requireDistinct(List<String> families) {
    var seen = new HashSet<String>();
    families.forEach(name -> require(seen.add(name), "family '" + name + "' is named twice"));
  }

  static void require(boolean valid, String otherwise) {
    if (!valid) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
