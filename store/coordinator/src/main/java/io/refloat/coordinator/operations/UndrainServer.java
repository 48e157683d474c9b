package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/** Lets a drained server have shards again. It is the balancer that gives it some. */
public record UndrainServer(String server) implements Refusable {
  @Override
  public List<Lock> locks(ClusterState state) {
    return Locks.drain(server);
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .commit(
            "let it have shards", step -> step.change(new ClusterChange.DrainEnded(server)).done());
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.when(
        state.servers().named(server).isEmpty() && state.directives().drainOf(server).isEmpty(),
        Refusal.Kind.NOT_FOUND,
        "there is no server '" + server + "'");
  }

  @Override
  public String kind() {
    return "undrain_server";
  }

  @Override
  public String description() {
    return "undrain " + server;
  }
}
