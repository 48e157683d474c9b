package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Automation;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Resource;
import java.util.List;
import java.util.Optional;

/**
 * Switches something that the cluster does unasked on or off. What it has begun runs to its end.
 */
public record SwitchAutomation(Automation automation, boolean on) implements Refusable {
  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Resource.named("automatic " + automation.label()).exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .commit(
            "switch it",
            step -> step.change(new ClusterChange.AutomationSwitched(automation, on)).done());
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Optional.empty();
  }

  @Override
  public String kind() {
    return "switch_automation";
  }

  @Override
  public String description() {
    return "switch automatic " + automation.label() + (on ? " on" : " off");
  }
}
