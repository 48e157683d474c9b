package io.refloat.coordinator.backup;

import io.refloat.coordinator.format.ScheduleCodec;
import io.refloat.coordinator.state.BackupSchedule;
import io.refloat.coordinator.state.BackupSchedule.Moment;
import io.refloat.coordinator.state.BackupSchedule.Progress;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.BackupScheduleStatus;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;

/** What operators are shown of the schedules of backups. */
public final class ScheduleViews {
  /** Beside a second period, for the time that a backup takes and for a try after a failure. */
  private static final Duration SLACK = Duration.ofHours(1);

  private ScheduleViews() {}

  public static List<BackupScheduleStatus> of(View<ClusterState> view) {
    return view.state().schedules().values().stream().map(it -> of(it, now(view))).toList();
  }

  /** As exact as it is stored. */
  static Moment now(View<ClusterState> view) {
    return new Moment(
        view.clock().truncatedTo(ChronoUnit.MILLIS), view.timeOfDay().orElseGet(view::wallMicros));
  }

  private static BackupScheduleStatus of(BackupSchedule schedule, Moment now) {
    Collection<Progress> tables = schedule.tables().values();
    return BackupScheduleStatus.newBuilder()
        .setSchedule(ScheduleCodec.encode(schedule.terms()))
        .setTables(tables.size())
        .setRunning((int) tables.stream().filter(Progress::isRunning).count())
        .setBackedUpMicros(tables.stream().mapToLong(it -> it.saved().micros()).min().orElse(0))
        .setAgeMillis(
            tables.stream().mapToLong(it -> it.saved().until(now).toMillis()).max().orElse(0))
        .setAgeLimitMillis(schedule.terms().every().multipliedBy(2).plus(SLACK).toMillis())
        .setFailure(failureOf(schedule))
        .build();
  }

  private static String failureOf(BackupSchedule schedule) {
    List<Progress> failed =
        schedule.tables().values().stream().filter(it -> !it.failure().isEmpty()).toList();
    if (failed.isEmpty()) {
      String why = schedule.upkeep().failure();
      return why.isEmpty() ? "" : "old backups cannot be deleted: " + why;
    }
    return "the last backup of '%s'%s failed: %s"
        .formatted(
            failed.getFirst().table(),
            failed.size() == 1 ? "" : ", and of " + (failed.size() - 1) + " more,",
            failed.getFirst().failure());
  }
}
