package io.refloat.coordinator.format;

import com.google.common.collect.ImmutableSortedMap;
import io.refloat.backup.BackupLocation;
import io.refloat.coordinator.state.BackupSchedule;
import io.refloat.coordinator.state.BackupSchedule.Moment;
import io.refloat.coordinator.state.BackupSchedule.Progress;
import io.refloat.coordinator.state.BackupSchedule.Terms;
import io.refloat.coordinator.state.BackupSchedule.Upkeep;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.protocol.admin.BackupScheduleTerms;
import io.refloat.protocol.backup.StoredSchedule;
import io.refloat.protocol.backup.StoredScheduleChange;
import io.refloat.protocol.backup.StoredScheduleTerms;
import io.refloat.protocol.backup.StoredScheduleUpkeep;
import io.refloat.protocol.backup.StoredScheduledTable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;

/** The stored forms of schedules of backups, and of the changes to them. */
public final class ScheduleCodec {
  static final int CHANGE = 192;
  static final int OPERATION = 61;

  private ScheduleCodec() {}

  /** As clients are shown them. */
  public static BackupScheduleTerms encode(Terms terms) {
    return BackupScheduleTerms.newBuilder()
        .setName(terms.name())
        .addAllTables(terms.tables())
        .setEveryMillis(terms.every().toMillis())
        .setKeepMillis(terms.keep().toMillis())
        .setWhere(terms.where().text())
        .setBytesPerSecond(terms.bytesPerSecond())
        .build();
  }

  public static Terms decode(BackupScheduleTerms terms, String creator) {
    return new Terms(
        terms.getName(),
        List.copyOf(terms.getTablesList()),
        Duration.ofMillis(terms.getEveryMillis()),
        Duration.ofMillis(terms.getKeepMillis()),
        new BackupLocation(terms.getWhere()),
        terms.getBytesPerSecond(),
        creator);
  }

  static void write(StateEncoder out, BackupSchedule schedule) {
    var stored =
        StoredSchedule.newBuilder()
            .setTerms(stored(schedule.terms()))
            .setUpkeep(stored(schedule.upkeep()));
    schedule.tables().values().forEach(it -> stored.addTables(stored(it)));
    out.bytes(stored.build().toByteArray());
  }

  static BackupSchedule read(StateDecoder in) {
    StoredSchedule stored = in.message(StoredSchedule.parser());
    var tables = new TreeMap<String, Progress>();
    stored.getTablesList().forEach(it -> tables.put(it.getTable(), progress(it)));
    return new BackupSchedule(
        terms(stored.getTerms()), upkeep(stored.getUpkeep()), ImmutableSortedMap.copyOf(tables));
  }

  static void writeChange(StateEncoder out, ClusterChange.OfSchedule change) {
    var stored = StoredScheduleChange.newBuilder().setSchedule(change.schedule());
    switch (change) {
      case ClusterChange.ScheduleSet(var terms) -> stored.setSet(stored(terms));
      case ClusterChange.ScheduleRemoved _ -> stored.setRemoved(true);
      case ClusterChange.ScheduleAdvanced(_, var table) -> stored.setTable(stored(table));
      case ClusterChange.ScheduleLeft(_, var table) -> stored.setTableLeft(table);
      case ClusterChange.ScheduleKeptUp(_, var upkeep) -> stored.setUpkeep(stored(upkeep));
    }
    out.bytes(stored.build().toByteArray());
  }

  static ClusterChange.OfSchedule readChange(StateDecoder in) {
    StoredScheduleChange stored = in.message(StoredScheduleChange.parser());
    String name = stored.getSchedule();
    return switch (stored.getKindCase()) {
      case SET -> new ClusterChange.ScheduleSet(terms(stored.getSet()));
      case REMOVED -> new ClusterChange.ScheduleRemoved(name);
      case TABLE -> new ClusterChange.ScheduleAdvanced(name, progress(stored.getTable()));
      case TABLE_LEFT -> new ClusterChange.ScheduleLeft(name, stored.getTableLeft());
      case UPKEEP -> new ClusterChange.ScheduleKeptUp(name, upkeep(stored.getUpkeep()));
      case KIND_NOT_SET -> throw StateDecoder.unknown("change of a schedule", 0);
    };
  }

  private static StoredScheduleTerms stored(Terms terms) {
    return StoredScheduleTerms.newBuilder()
        .setSchedule(encode(terms))
        .setCreator(terms.creator())
        .build();
  }

  private static Terms terms(StoredScheduleTerms stored) {
    return decode(stored.getSchedule(), stored.getCreator());
  }

  private static StoredScheduleUpkeep stored(Upkeep upkeep) {
    return StoredScheduleUpkeep.newBuilder()
        .setDueClockMillis(upkeep.due().toMillis())
        .setFailure(upkeep.failure())
        .build();
  }

  private static Upkeep upkeep(StoredScheduleUpkeep stored) {
    return new Upkeep(Duration.ofMillis(stored.getDueClockMillis()), stored.getFailure());
  }

  private static StoredScheduledTable stored(Progress progress) {
    return StoredScheduledTable.newBuilder()
        .setTable(progress.table())
        .setOperation(progress.operation())
        .setNamedSeconds(progress.named().getEpochSecond())
        .setTriedClockMillis(progress.tried().clock().toMillis())
        .setTriedMicros(progress.tried().micros())
        .setSavedClockMillis(progress.saved().clock().toMillis())
        .setSavedMicros(progress.saved().micros())
        .setFailure(progress.failure())
        .setIsMissing(progress.isMissing())
        .setIsUntold(progress.isUntold())
        .build();
  }

  private static Progress progress(StoredScheduledTable stored) {
    return new Progress(
        stored.getTable(),
        stored.getOperation(),
        Instant.ofEpochSecond(stored.getNamedSeconds()),
        new Moment(Duration.ofMillis(stored.getTriedClockMillis()), stored.getTriedMicros()),
        new Moment(Duration.ofMillis(stored.getSavedClockMillis()), stored.getSavedMicros()),
        stored.getFailure(),
        stored.getIsMissing(),
        stored.getIsUntold());
  }
}
