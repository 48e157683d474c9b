package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Resource;
import java.util.List;
import java.util.Optional;

/** Sets or removes a schedule of backups. The backups that it has begun run to their end. */
public record ChangeSchedule(ClusterChange.OfSchedule change) implements Refusable {
  /** Each is part of every answer to {@code status}, and looks at every table each second. */
  private static final int MOST_SCHEDULES = 16;

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Resource.named("schedules of backups").exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .commit("record it", step -> check(step.change(change)));
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    boolean exists = state.schedules().containsKey(change.schedule());
    if (!(change instanceof ClusterChange.ScheduleSet(var terms))) {
      return Refusal.when(
          !exists, Refusal.Kind.NOT_FOUND, "there is no schedule '" + change.schedule() + "'");
    }
    return Refusal.when(
            !exists && state.schedules().size() >= MOST_SCHEDULES,
            Refusal.Kind.INVALID,
            "a cluster has at most " + MOST_SCHEDULES + " schedules; remove one")
        .or(
            () ->
                terms.tables().stream()
                    .flatMap(it -> Refusal.unlessTableExists(state, it).stream())
                    .findFirst());
  }

  @Override
  public Refusable storableAt(ClusterVersion version) {
    return needing(Feature.BACKUP_SCHEDULES.since(), version);
  }

  @Override
  public String kind() {
    return change instanceof ClusterChange.ScheduleSet
        ? "set_backup_schedule"
        : "remove_backup_schedule";
  }

  @Override
  public String description() {
    return change instanceof ClusterChange.ScheduleSet(var terms)
        ? "schedule backups to " + terms.where() + " as " + terms.name()
        : "remove schedule " + change.schedule();
  }
}
