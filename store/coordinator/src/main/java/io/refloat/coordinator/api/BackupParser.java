package io.refloat.coordinator.api;

import static com.google.common.base.Preconditions.checkArgument;

import io.refloat.backup.BackupLocation;
import io.refloat.backup.FileCopier;
import io.refloat.backup.ScheduledName;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.format.ScheduleCodec;
import io.refloat.coordinator.operations.ChangeSchedule;
import io.refloat.coordinator.operations.CreateBackup;
import io.refloat.coordinator.operations.RestoreBackup;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.protocol.admin.BackupCopy;
import io.refloat.protocol.admin.BackupScheduleTerms;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.CertificateHolder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The part of the {@link OperationParser} that is for backups and their schedules. */
final class BackupParser {
  private static final int MOST_CHOSEN_TABLES = 100;
  private static final Duration LONGEST = Duration.ofDays(36_500);

  private BackupParser() {}

  static CreateBackup create(SubmitRequest request) {
    checkArgument(
        ScheduledName.of(request.getCreateBackup().getName()).isEmpty(),
        "a name of the form SCHEDULE.TIME.TABLE is for the backups that schedules make and delete");
    return new CreateBackup(order(request, request.getCreateBackup()).freeingTable(), 0);
  }

  static RestoreBackup restore(SubmitRequest request) {
    BackupCopy copy = request.getRestoreBackup();
    checkArgument(copy.getMaxAgeMicros() >= 0, "the age limit is too long");
    Optional<Long> age =
        copy.hasMaxAgeMicros() ? Optional.of(copy.getMaxAgeMicros()) : Optional.empty();
    return new RestoreBackup(order(request, copy), age, 0);
  }

  /** Must be called on the thread that was handed the request. */
  static ChangeSchedule setSchedule(BackupScheduleTerms asked) {
    scheduleName(asked.getName());
    checkArgument(
        asked.getTablesCount() <= MOST_CHOSEN_TABLES,
        "a schedule has all tables, or at most %s chosen ones",
        MOST_CHOSEN_TABLES);
    checkArgument(
        asked.getEveryMillis() >= 1_000 && asked.getEveryMillis() <= LONGEST.toMillis(),
        "a schedule's period is from a second to a hundred years");
    checkArgument(
        asked.getKeepMillis() >= asked.getEveryMillis()
            && asked.getKeepMillis() <= LONGEST.toMillis(),
        "a schedule keeps its backups for at least its period, and at most a hundred years");
    List<String> tables =
        asked.getTablesList().stream()
            .map(it -> OperationParser.name("table", it))
            .distinct()
            .sorted()
            .toList();
    BackupScheduleTerms terms =
        asked.toBuilder()
            .clearTables()
            .addAllTables(tables)
            .setBytesPerSecond(rate(asked.hasBytesPerSecond(), asked.getBytesPerSecond()))
            .build();
    String creator = AccessControl.caller().map(CertificateHolder::name).orElse("");
    return new ChangeSchedule(new ClusterChange.ScheduleSet(ScheduleCodec.decode(terms, creator)));
  }

  static ChangeSchedule removeSchedule(String name) {
    return new ChangeSchedule(new ClusterChange.ScheduleRemoved(scheduleName(name)));
  }

  private static String scheduleName(String name) {
    checkArgument(
        ScheduledName.SCHEDULE.matcher(name).matches(),
        "a schedule's name has up to 32 letters, digits, '_', and (not first) '-'");
    return name;
  }

  private static TransferOrder order(SubmitRequest request, BackupCopy copy) {
    return new TransferOrder(
        request.hasRestoreBackup(),
        OperationParser.name("table", request.getTable()),
        OperationParser.name("backup", copy.getName()),
        new BackupLocation(copy.getWhere()),
        rate(copy.hasBytesPerSecond(), copy.getBytesPerSecond()),
        false);
  }

  private static long rate(boolean isGiven, long given) {
    long rate = isGiven ? given : FileCopier.USUAL_RATE;
    checkArgument(rate >= 1 << 10 && rate <= 1L << 40, "a rate is from 1 KiB to 1 TiB a second");
    return rate;
  }
}
