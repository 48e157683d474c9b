package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.AbandonLost;
import io.refloat.protocol.admin.AlterTable;
import io.refloat.protocol.admin.AttachFiles;
import io.refloat.protocol.admin.Automation;
import io.refloat.protocol.admin.BackupCopy;
import io.refloat.protocol.admin.BackupScheduleTerms;
import io.refloat.protocol.admin.CompactTable;
import io.refloat.protocol.admin.Conditions;
import io.refloat.protocol.admin.CreateSnapshot;
import io.refloat.protocol.admin.CreateTable;
import io.refloat.protocol.admin.DeleteSnapshot;
import io.refloat.protocol.admin.DrainServer;
import io.refloat.protocol.admin.DropTable;
import io.refloat.protocol.admin.FinalizeUpgrade;
import io.refloat.protocol.admin.FlushTable;
import io.refloat.protocol.admin.HoldTable;
import io.refloat.protocol.admin.KeepSnapshot;
import io.refloat.protocol.admin.MergeShards;
import io.refloat.protocol.admin.MoveShard;
import io.refloat.protocol.admin.SnapshotSource;
import io.refloat.protocol.admin.SplitShard;
import io.refloat.protocol.admin.StageFiles;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.SwitchAutomation;
import io.refloat.protocol.admin.UndrainServer;
import io.refloat.protocol.admin.UndropTable;
import io.refloat.protocol.table.Granularity;
import io.refloat.protocol.table.KeyRange;
import io.refloat.protocol.table.SettingsChange;
import io.refloat.protocol.table.TableSchema;
import io.refloat.protocol.tenants.RulesEdit;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** An operation to give to {@link Admin}. A shard is named by any key in it. Immutable. */
public final class OperationRequest {
  private static final int MAX_EVEN_SHARDS = 1 << 21;

  final SubmitRequest message;

  private OperationRequest(SubmitRequest.Builder message) {
    this.message = message.build();
  }

  /** A table with one shard more than there are {@code splitKeys}. */
  public static OperationRequest createTable(
      String table, List<Family> families, List<ByteString> splitKeys) {
    return createTable(table, families, splitKeys, Granularity.MICROS);
  }

  /**
   * The same with a choice of what its timestamps are multiples of. With {@code MILLIS}, writes to
   * a cell that a server stamps within one millisecond leave one version, which is the last.
   */
  public static OperationRequest createTable(
      String table, List<Family> families, List<ByteString> splitKeys, Granularity granularity) {
    var create = CreateTable.newBuilder().setGranularity(granularity).addAllSplitKeys(splitKeys);
    families.forEach(family -> create.addFamilies(family.toMessage()));
    return new OperationRequest(on(table).setCreateTable(create));
  }

  /** The split keys for even shards over keys that start with 8 lower-case hex digits. */
  public static List<ByteString> evenHexSplits(int shards) {
    if (shards < 1 || shards > MAX_EVEN_SHARDS) {
      throw RefloatException.invalid("the number of shards must be from 1 to " + MAX_EVEN_SHARDS);
    }
    return LongStream.range(1, shards)
        .mapToObj(i -> HexFormat.of().toHexDigits((int) ((i << 32) / shards)))
        .map(ByteString::copyFromUtf8)
        .toList();
  }

  /**
   * Adds families or sets both of their limits, and drops others with all their cells. To change
   * one limit use {@link #changeFamilies}: the other may change between reading it and this.
   */
  public static OperationRequest alterTable(String table, List<Family> set, List<String> drop) {
    var alter = AlterTable.newBuilder().addAllDropFamilies(drop);
    set.forEach(family -> alter.addSetFamilies(family.toMessage()));
    return new OperationRequest(on(table).setAlterTable(alter));
  }

  /** Changes families as they are when the operation has its turn, and drops others. */
  public static OperationRequest changeFamilies(
      String table, List<FamilyChange> changes, List<String> drop) {
    var alter = AlterTable.newBuilder().addAllDropFamilies(drop);
    changes.forEach(change -> alter.addChangeFamilies(change.message));
    return new OperationRequest(on(table).setAlterTable(alter));
  }

  /**
   * The same alteration, but refused if it would drop a family or lower a limit, with a message
   * that says what would go. That is judged again when it has its turn, and it is then rolled back.
   */
  public OperationRequest keepingCells() {
    if (!message.hasAlterTable()) {
      throw RefloatException.invalid("only an alteration can be told to keep cells");
    }
    return new OperationRequest(
        message.toBuilder().setAlterTable(message.getAlterTable().toBuilder().setKeepsCells(true)));
  }

  /**
   * The same alteration, but refused or rolled back if its table, or a family that it names, was
   * made after {@code seen}.
   */
  public OperationRequest keepingTo(TableSchema seen) {
    if (!message.hasAlterTable()) {
      throw RefloatException.invalid("only an alteration can be told to keep to a schema");
    }
    SubmitRequest.Builder next = message.toBuilder();
    next.getAlterTableBuilder()
        .setSeenTableId(seen.getId())
        .setSeenLastFamilyId(seen.getLastFamilyId());
    return new OperationRequest(next);
  }

  /**
   * The same creation or alteration, which also sets attributes: text that is kept with the table,
   * and means nothing to the store. An empty value removes its key, and other keys stay.
   */
  public OperationRequest withAttributes(Map<String, String> attributes) {
    return withSettings(
        settings ->
            new TreeMap<>(attributes)
                .forEach(
                    (key, value) ->
                        settings
                            .addAttributesBuilder()
                            .setKeyBytes(Utf8Text.bytesOf(key))
                            .setValueBytes(Utf8Text.bytesOf(value))));
  }

  /** The same creation or alteration, which also says whether writes and loads are refused. */
  public OperationRequest withReadOnly(boolean readOnly) {
    return withSettings(settings -> settings.setReadOnly(readOnly));
  }

  /**
   * Has servers refuse the table's reads, writes and loads. Once it has completed, no write is
   * still under way. Operations such as snapshots and truncations go on working.
   */
  public static OperationRequest disableTable(String table) {
    return alterTable(table, List.of(), List.of()).withSettings(it -> it.setDisabled(true));
  }

  public static OperationRequest enableTable(String table) {
    return alterTable(table, List.of(), List.of()).withSettings(it -> it.setDisabled(false));
  }

  private OperationRequest withSettings(Consumer<SettingsChange.Builder> change) {
    if (!message.hasCreateTable() && !message.hasAlterTable()) {
      throw RefloatException.invalid("only a creation or an alteration has that option");
    }
    SubmitRequest.Builder next = message.toBuilder();
    change.accept(
        next.hasCreateTable()
            ? next.getCreateTableBuilder().getSettingsBuilder()
            : next.getAlterTableBuilder().getSettingsBuilder());
    return new OperationRequest(next);
  }

  /**
   * Drops a table. {@link #undropTable} brings it back for a day, unless it is {@link #purging}. It
   * fails if there is no room to keep the table for that.
   */
  public static OperationRequest dropTable(String table) {
    return new OperationRequest(on(table).setDropTable(DropTable.getDefaultInstance()));
  }

  /** Brings back the table of that name which was dropped last, with every acknowledged write. */
  public static OperationRequest undropTable(String table) {
    return new OperationRequest(on(table).setUndropTable(UndropTable.getDefaultInstance()));
  }

  /** Deletes all of a table's rows, and keeps its families and shards. */
  public static OperationRequest truncateTable(String table) {
    return deleteRange(table, ByteString.EMPTY, ByteString.EMPTY);
  }

  /**
   * Deletes the rows from {@code start} up to but not including {@code end}, without reading them.
   * An empty end is unbounded. The shards that hold them pause as for a split.
   */
  public static OperationRequest deleteRange(String table, ByteString start, ByteString end) {
    return new OperationRequest(
        on(table).setDeleteRows(KeyRange.newBuilder().setStart(start).setEnd(end)));
  }

  /** As {@link #deleteRange}, for the rows whose keys begin with {@code prefix}. */
  public static OperationRequest deletePrefix(String table, ByteString prefix) {
    if (prefix.isEmpty()) {
      throw RefloatException.invalid(
          "the prefix is empty; to delete every row, truncate the table");
    }
    return deleteRange(table, prefix, Scan.afterPrefix(prefix));
  }

  /**
   * The same drop, truncate, range delete, alteration or restore, but with no snapshot by which to
   * undo it, so that the space is freed at once.
   */
  public OperationRequest purging() {
    return new OperationRequest(message.toBuilder().setPurge(true));
  }

  /**
   * Takes a snapshot while the table serves, and copies nothing. It has whole rows, and every write
   * that was acknowledged before it began.
   */
  public static OperationRequest createSnapshot(String table, String snapshot) {
    return new OperationRequest(
        on(table).setCreateSnapshot(CreateSnapshot.newBuilder().setName(snapshot)));
  }

  /** The same, for one that the cluster deletes by itself at {@code expiry}. */
  public static OperationRequest createSnapshot(String table, String snapshot, Instant expiry) {
    return new OperationRequest(
        on(table)
            .setCreateSnapshot(
                CreateSnapshot.newBuilder().setName(snapshot).setExpiresMicros(microsOf(expiry))));
  }

  /** Sets or changes the time at which the cluster deletes a snapshot. */
  public static OperationRequest keepSnapshotUntil(String snapshot, Instant expiry) {
    return new OperationRequest(
        SubmitRequest.newBuilder()
            .setKeepSnapshot(
                KeepSnapshot.newBuilder().setName(snapshot).setExpiresMicros(microsOf(expiry))));
  }

  private static long microsOf(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }

  public static OperationRequest deleteSnapshot(String snapshot) {
    return new OperationRequest(
        SubmitRequest.newBuilder()
            .setDeleteSnapshot(DeleteSnapshot.newBuilder().setName(snapshot)));
  }

  /** Makes a new table with a snapshot's families, shards and rows, and copies nothing. */
  public static OperationRequest cloneTable(String snapshot, String table) {
    return new OperationRequest(
        on(table).setCloneTable(SnapshotSource.newBuilder().setName(snapshot)));
  }

  /** Puts a snapshot in the place of the table, or of the range of rows, that it was taken of. */
  public static OperationRequest restoreSnapshot(String snapshot) {
    return new OperationRequest(
        SubmitRequest.newBuilder()
            .setRestoreSnapshot(SnapshotSource.newBuilder().setName(snapshot)));
  }

  /**
   * The same clone or restore, but each family with a shorter limit on age gets this one, as of the
   * snapshot. So cells that have grown too old since are kept. Zero is for ever.
   */
  public OperationRequest withMaxAge(Duration age) {
    long micros = Family.named("any").withMaxAge(age).toMessage().getMaxAgeMicros();
    return message.hasRestoreBackup()
        ? withCopy(copy -> copy.setMaxAgeMicros(micros))
        : withSource(source -> source.setMaxAgeMicros(micros));
  }

  /** The same clone, but with no limits on versions. */
  public OperationRequest keepingAllVersions() {
    return withSource(source -> source.setKeepsAllVersions(true));
  }

  /**
   * Copies a table, with every write acknowledged so far, to {@code s3://BUCKET/PREFIX} or to the
   * absolute path of a folder that every server and coordinator can reach.
   */
  public static OperationRequest createBackup(String table, String name, String where) {
    return new OperationRequest(
        on(table).setCreateBackup(BackupCopy.newBuilder().setName(name).setWhere(where)));
  }

  /** Makes a new table from a backup of any cluster. It appears whole, or not at all. */
  public static OperationRequest restoreBackup(String name, String where, String table) {
    return new OperationRequest(
        on(table).setRestoreBackup(BackupCopy.newBuilder().setName(name).setWhere(where)));
  }

  /**
   * Backs some tables up at once and then {@code every} so often, and deletes backups that are
   * older than {@code keep}, but for each table's last good one. It replaces a schedule of the same
   * name. {@link Admin#status} tells how it fares.
   *
   * @param tables none stands for all, also those that are created later
   */
  public static OperationRequest setBackupSchedule(
      String name, List<String> tables, Duration every, Duration keep, String where) {
    return new OperationRequest(
        SubmitRequest.newBuilder()
            .setSetBackupSchedule(
                BackupScheduleTerms.newBuilder()
                    .setName(name)
                    .addAllTables(tables)
                    .setEveryMillis(TimeUnit.MILLISECONDS.convert(every))
                    .setKeepMillis(TimeUnit.MILLISECONDS.convert(keep))
                    .setWhere(where)));
  }

  /** Its backups stay in their place, and those that are running go on. */
  public static OperationRequest removeBackupSchedule(String name) {
    return new OperationRequest(SubmitRequest.newBuilder().setRemoveBackupSchedule(name));
  }

  OperationRequest attendedSince(long micros) {
    return new OperationRequest(message.toBuilder().setAttendedSinceMicros(micros));
  }

  static OperationRequest stageFiles(String table) {
    return new OperationRequest(on(table).setStageFiles(StageFiles.getDefaultInstance()));
  }

  static OperationRequest attachFiles(String table, long load, Iterable<Long> files) {
    return new OperationRequest(
        on(table).setAttachFiles(AttachFiles.newBuilder().setLoad(load).addAllFiles(files)));
  }

  /** The same backup, restore or schedule, with another limit than 128 MiB/s for each server. */
  public OperationRequest withCopyRate(long bytesPerSecond) {
    if (message.hasSetBackupSchedule()) {
      SubmitRequest.Builder next = message.toBuilder();
      next.getSetBackupScheduleBuilder().setBytesPerSecond(bytesPerSecond);
      return new OperationRequest(next);
    }
    return withCopy(copy -> copy.setBytesPerSecond(bytesPerSecond));
  }

  private OperationRequest withCopy(Consumer<BackupCopy.Builder> change) {
    if (!message.hasCreateBackup() && !message.hasRestoreBackup()) {
      throw RefloatException.invalid("only a backup, or the restore of one, has that option");
    }
    SubmitRequest.Builder next = message.toBuilder();
    change.accept(
        next.hasCreateBackup() ? next.getCreateBackupBuilder() : next.getRestoreBackupBuilder());
    return new OperationRequest(next);
  }

  /**
   * The same clone or restore, even if the snapshot has lost files. It gets what is left of them.
   */
  public OperationRequest acceptingDamage() {
    return withSource(source -> source.setAcceptsDamage(true));
  }

  private OperationRequest withSource(Consumer<SnapshotSource.Builder> change) {
    if (!message.hasCloneTable() && !message.hasRestoreSnapshot()) {
      throw RefloatException.invalid("only a clone or a restore has that option");
    }
    SubmitRequest.Builder next = message.toBuilder();
    change.accept(
        next.hasCloneTable() ? next.getCloneTableBuilder() : next.getRestoreSnapshotBuilder());
    return new OperationRequest(next);
  }

  /** Makes {@code key} the first of a new shard. */
  public static OperationRequest splitShard(String table, ByteString key) {
    return new OperationRequest(on(table).setSplitShard(SplitShard.newBuilder().setKey(key)));
  }

  /** Joins a shard with the next. */
  public static OperationRequest mergeShards(String table, ByteString key) {
    return new OperationRequest(on(table).setMergeShards(MergeShards.newBuilder().setKey(key)));
  }

  public static OperationRequest moveShard(String table, ByteString key, String server) {
    return new OperationRequest(
        on(table).setMoveShard(MoveShard.newBuilder().setKey(key).setServer(server)));
  }

  /** Keeps other operations off a table, which goes on serving, until its deadline or a cancel. */
  public static OperationRequest holdTable(String table) {
    return new OperationRequest(on(table).setHoldTable(HoldTable.getDefaultInstance()));
  }

  /** Writes all of a table's acknowledged edits to sorted files, a few shards at a time. */
  public static OperationRequest flushTable(String table) {
    return new OperationRequest(on(table).setFlushTable(FlushTable.getDefaultInstance()));
  }

  /** Flushes, and merges each shard's files into one that has no deleted or expired cells. */
  public static OperationRequest compactTable(String table) {
    return new OperationRequest(on(table).setCompactTable(CompactTable.getDefaultInstance()));
  }

  /**
   * Goes on without files and logs that {@link Admin#losses} names. What they held is given up for
   * good. Any of them that is not lost is left alone.
   */
  public static OperationRequest abandonLost(List<String> paths) {
    return new OperationRequest(
        SubmitRequest.newBuilder().setAbandonLost(AbandonLost.newBuilder().addAllPaths(paths)));
  }

  /**
   * The same, with the caller's word that the servers which wrote those logs no longer run. It is
   * needed only if the plain request is refused for that reason. A server that does run, behind a
   * cut, would go on acknowledging writes that are lost.
   */
  public static OperationRequest abandonLostWithServersOff(List<String> paths) {
    var order = AbandonLost.newBuilder().addAllPaths(paths).setServersAreOff(true);
    return new OperationRequest(SubmitRequest.newBuilder().setAbandonLost(order));
  }

  /** Moves every shard off a server, which gets none again until it is restarted or undrained. */
  public static OperationRequest drainServer(String server) {
    return new OperationRequest(
        SubmitRequest.newBuilder().setDrainServer(DrainServer.newBuilder().setServer(server)));
  }

  public static OperationRequest undrainServer(String server) {
    return new OperationRequest(
        SubmitRequest.newBuilder().setUndrainServer(UndrainServer.newBuilder().setServer(server)));
  }

  /** Switches something that the cluster does unasked on or off, until it is switched again. */
  public static OperationRequest switchAutomation(Automation automation, boolean on) {
    return new OperationRequest(
        SubmitRequest.newBuilder()
            .setSwitchAutomation(
                SwitchAutomation.newBuilder().setAutomation(automation).setOn(on)));
  }

  static OperationRequest changeRules(RulesEdit.Builder edit) {
    return new OperationRequest(SubmitRequest.newBuilder().setChangeRules(edit));
  }

  /**
   * Activates the newest cluster version that the nodes support, after which no older build can
   * return. It is refused while only some support it, and succeeds if there is nothing to do.
   */
  public static OperationRequest finalizeUpgrade() {
    return new OperationRequest(
        SubmitRequest.newBuilder().setFinalizeUpgrade(FinalizeUpgrade.getDefaultInstance()));
  }

  /**
   * The same alteration, drop, deletion of rows, restore or merge, but rolled back unless its table
   * meets the conditions when its turn comes.
   */
  public OperationRequest onlyIf(Conditions conditions) {
    return new OperationRequest(message.toBuilder().setConditions(conditions));
  }

  /** The same deletion of rows, which enables the table as part of the one operation. */
  public OperationRequest thenEnabling() {
    return new OperationRequest(message.toBuilder().setThenEnables(true));
  }

  /** Rolls back unless it has reached its commit point this long after it was accepted. */
  public OperationRequest withDeadline(Duration deadline) {
    if (deadline.toMillis() < 1) {
      throw RefloatException.invalid("a deadline must be at least 1 ms");
    }
    return new OperationRequest(message.toBuilder().setDeadlineMillis(deadline.toMillis()));
  }

  /**
   * Submitting the same request with the same token again returns the same operation, until a day
   * after that has ended. Another request with that token is refused. By default each gets its own.
   */
  public OperationRequest withToken(String token) {
    if (token.isEmpty()) {
      throw RefloatException.invalid("the token is empty, so it would not make a repeat safe");
    }
    return new OperationRequest(message.toBuilder().setTokenBytes(Utf8Text.bytesOf(token)));
  }

  /** Who is to be recorded as having submitted it. Under TLS the certificate says that instead. */
  public OperationRequest withSubmitter(String name) {
    return new OperationRequest(message.toBuilder().setClaimedSubmitter(name));
  }

  private static SubmitRequest.Builder on(String table) {
    return SubmitRequest.newBuilder().setTable(table);
  }
}
