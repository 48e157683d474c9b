package io.refloat.coordinator.backup;

import io.refloat.coordinator.core.GaugeFamily;
import io.refloat.coordinator.core.TermMetrics;
import io.refloat.protocol.admin.BackupScheduleStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A series for each schedule of backups. For the core's thread. */
final class ScheduleMetrics {
  private final GaugeFamily age;
  private final GaugeFamily ageLimit;
  private final GaugeFamily failing;

  ScheduleMetrics(TermMetrics metrics) {
    age =
        metrics.family(
            "refloat_backup_age_seconds",
            "The longest for which the writes of a schedule's table have been in no backup.");
    ageLimit =
        metrics.family(
            "refloat_backup_age_limit_seconds", "The age at which a schedule's backups are late.");
    failing =
        metrics.family(
            "refloat_backup_failing",
            "1 while a table's last backup, or the last deletion of old ones, has failed.");
  }

  void update(List<BackupScheduleStatus> schedules) {
    age.set(seriesOf(schedules, it -> it.getAgeMillis() / 1_000));
    ageLimit.set(seriesOf(schedules, it -> it.getAgeLimitMillis() / 1_000));
    failing.set(seriesOf(schedules, it -> it.getFailure().isEmpty() ? 0L : 1L));
  }

  private static Map<List<String>, Long> seriesOf(
      List<BackupScheduleStatus> schedules, Function<BackupScheduleStatus, Long> value) {
    return schedules.stream()
        .collect(Collectors.toMap(it -> List.of("schedule", it.getSchedule().getName()), value));
  }
}
