package io.refloat.cli.operations;

import io.refloat.protocol.admin.BackupScheduleStatus;
import io.refloat.protocol.admin.BackupScheduleTerms;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.text.TextLines;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A schedule of backups, as commands print it.
 *
 * @param state ok, starting, late or failing
 * @param backedUpAt every write acknowledged by then is in a backup; null while a table has none
 */
public record ScheduleReport(
    String name,
    boolean all,
    List<String> tables,
    long everySeconds,
    long keepSeconds,
    String to,
    String state,
    int running,
    @Nullable String backedUpAt,
    long ageSeconds,
    @Nullable String failure) {
  private static final String LATE = "late";

  public static List<ScheduleReport> allIn(ClusterStatus status) {
    return status.getBackupSchedulesList().stream().map(ScheduleReport::of).toList();
  }

  private static ScheduleReport of(BackupScheduleStatus status) {
    BackupScheduleTerms terms = status.getSchedule();
    long micros = status.getBackedUpMicros();
    return new ScheduleReport(
        terms.getName(),
        terms.getTablesCount() == 0,
        terms.getTablesList(),
        terms.getEveryMillis() / 1_000,
        terms.getKeepMillis() / 1_000,
        terms.getWhere(),
        stateOf(status),
        status.getRunning(),
        micros == 0 ? null : Instant.ofEpochSecond(micros / 1_000_000).toString(),
        status.getAgeMillis() / 1_000,
        status.getFailure().isEmpty() ? null : status.getFailure());
  }

  private static String stateOf(BackupScheduleStatus status) {
    if (!status.getFailure().isEmpty()) {
      return "failing";
    }
    if (status.getAgeMillis() > status.getAgeLimitMillis()) {
      return LATE;
    }
    return status.getBackedUpMicros() == 0 ? "starting" : "ok";
  }

  /** A sentence with no full stop, if an operator should act. */
  public Optional<String> warning() {
    if (failure != null) {
      return Optional.of(
          "Backup schedule '%s' is FAILING: %s".formatted(name, TextLines.visible(failure)));
    }
    return state.equals(LATE)
        ? Optional.of(
            "Backup schedule '%s' is LATE: some writes have been in no backup for %d minutes; see 'refloat op list'"
                .formatted(name, ageSeconds / 60))
        : Optional.empty();
  }
}
