package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;

/**
 * Drops a table. It commits first, so that its shards can be closed without flushing what is about
 * to be deleted.
 */
public record DropTable(String table) implements Operation {
  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .commit("hide it from clients", step -> retire(step, tableIn(step.state())).done())
        .then("close its shards and remove it", step -> remove(step, table));
  }

  /** Discards a table's shards and, when no server answers for any, removes it and its files. */
  static Next remove(Step<ClusterState, ClusterChange, Effect> step, String name) {
    TableState doomed = step.state().tableNamed(name).orElseThrow();
    if (doomed.stage() != TableState.Stage.DROPPING) {
      return retire(step, doomed).waitFor(name);
    }
    return doomed.isAtRest()
        ? step.change(new ClusterChange.TableRemoved(doomed.id())).done()
        : step.waitFor(name);
  }

  private static Step<ClusterState, ClusterChange, Effect> retire(
      Step<ClusterState, ClusterChange, Effect> step, TableState doomed) {
    return step.change(new ClusterChange.TableRetired(doomed.id()));
  }

  @Override
  public String kind() {
    return "drop_table";
  }

  @Override
  public String description() {
    return "drop " + table;
  }
}
