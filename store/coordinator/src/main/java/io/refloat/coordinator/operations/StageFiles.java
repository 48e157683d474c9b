package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.StagedLoad;
import io.refloat.coordinator.state.TableSpace;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * Keeps the files that servers write for a bulk load, until {@link AttachFiles} has taken them. It
 * locks nothing, since it may last for hours. Rolling it back deletes those that are not attached.
 */
public record StageFiles(String table, int files, int percent) implements Refusable {
  public StageFiles(String table) {
    this(table, 0, 0);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of();
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("begin", this::begin, StageFiles::discard)
        .step("wait for the files", this::follow, Step::done)
        .commit("end", Step::done);
  }

  private Next begin(Step<ClusterState, ClusterChange, Effect> step) {
    step.state()
        .tableNamed(table)
        .ifPresent(
            it ->
                step.change(
                    new ClusterChange.LoadBegun(
                        step.id().value(), it.id(), step.clock().truncatedTo(ChronoUnit.MILLIS))));
    return check(step);
  }

  private static Next discard(Step<ClusterState, ClusterChange, Effect> step) {
    step.state()
        .load(step.id().value())
        .ifPresent(it -> step.change(new ClusterChange.LoadDiscarded(it.id())));
    return step.done();
  }

  private Next follow(Step<ClusterState, ClusterChange, Effect> step) {
    StagedLoad load = step.state().load(step.id().value()).orElse(null);
    if (load == null) {
      return step.done();
    }
    Duration left = load.renewed().plus(StagedLoad.LEASE).minus(step.clock());
    if (!left.isPositive()) {
      return step.fail("its client was not heard of for " + StagedLoad.LEASE.toSeconds() + " s");
    }
    var now = new StageFiles(table, load.files().size(), load.sealed() ? 100 : load.percent());
    if (!now.equals(this)) {
      step.remember(now);
    }
    return step.waitFor(new StagedLoad.Key(load.id()), left.plusMillis(1));
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, table)
        .or(
            () ->
                state
                    .tableNamed(table)
                    .flatMap(it -> it.schema().settings().barToWrites(table))
                    .or(() -> TableSpace.refusal(state, table, 0))
                    .map(why -> new Refusal(Refusal.Kind.INVALID, why)));
  }

  @Override
  public String kind() {
    return "stage_files";
  }

  @Override
  public String description() {
    return "stage files for a bulk load of %s, %d written%s"
        .formatted(table, files, percent % 100 == 0 ? "" : " (" + percent + "%)");
  }
}
