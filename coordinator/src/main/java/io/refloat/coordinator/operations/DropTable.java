package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Table;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;

/**
 * Drops a table. It commits first, so that its shards can be closed without flushing what is about
 * to be deleted.
 */
public record DropTable(String table) implements Operation {
  @Override
  public Plan<ClusterState, Change, Effect> plan() {
    return Plan.<ClusterState, Change, Effect>begin()
        .step("check", this::check, Step::done)
        .commit("hide it from clients", step -> retire(step, tableIn(step.state())).done())
        .then("close its shards and remove it", step -> remove(step, table));
  }

  /** Discards a table's shards and, when no server answers for any, removes it and its files. */
  static Next remove(Step<ClusterState, Change, Effect> step, String name) {
    Table doomed = step.state().tableNamed(name).orElseThrow();
    if (doomed.stage() != Table.Stage.DROPPING) {
      return retire(step, doomed).waitFor(name);
    }
    return doomed.isAtRest()
        ? step.change(new Change.TableRemoved(doomed.id())).done()
        : step.waitFor(name);
  }

  private static Step<ClusterState, Change, Effect> retire(
      Step<ClusterState, Change, Effect> step, Table doomed) {
    return step.change(new Change.TableRetired(doomed.id()));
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
